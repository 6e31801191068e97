package fleetwarm.hotspot.install;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * The methods that the JVM's compilers may not inline because they have shared code. That code
 * outlasts the receiver that installed it, so their ids are kept here, off the heap.
 */
public final class InliningBans {
  private static long ids;
  private static int capacity;
  private static int size;

  private InliningBans() {}

  /** Tells whether the ban is new. */
  public static boolean add(VmMethod method, long id) {
    if (size == capacity) {
      ids = Raw.UNSAFE.reallocateMemory(ids, Long.BYTES * (2L * capacity + 1024));
      capacity = 2 * capacity + 1024;
    }
    boolean isNew = method.addFlags(VmMethod.DONT_INLINE);
    if (isNew) {
      Raw.UNSAFE.putLong(null, ids + (long) Long.BYTES * size++, id);
    }
    return isNew;
  }

  public static void liftAll() {
    if (size > 0) {
      Native.run(Lifting.PROCEDURE, null, null, ids, ids + (long) Long.BYTES * size);
      size = 0;
    }
  }

  /** Few instances ever need it. */
  private static final class Lifting {
    static final long PROCEDURE = assemble();

    private static long assemble() {
      VmProcedure vm = new VmProcedure();
      Procedure p = vm.code;
      Label next = p.here();
      vm.giveIfZero(p.subtract(vm.b, vm.a), Word.ZERO);
      Word method = p.load(p.load(vm.a, 0), 0);
      p.set(vm.a, p.add(vm.a, Long.BYTES));
      p.jumpIfZero(method, next);
      p.setBits(method, VmMethod.FLAGS, VmMethod.DONT_INLINE, false);
      p.jump(next);
      return vm.finish();
    }
  }
}
