package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps classes readable for a moment. Holding a class keeps it loaded, and a handle of the VM on
 * its constant pool keeps a redefinition from freeing its old methods.
 */
final class Pins {
  private static final int HANDLE = 2 * Long.BYTES;
  private static final long PIN = pin();
  private static final long UNPIN = unpin();

  private final List<Class<?>> classes = new ArrayList<>();
  private long handles;
  private int capacity;
  private boolean holds;

  /** Begins one of the {@link Holds}, which lasts until the release. */
  void hold() {
    if (!holds) {
      Holds.begin();
      holds = true;
    }
  }

  /** Returns the class's table of methods, or 0 if the count of redefinitions is another by now. */
  long add(Class<?> type, long redefinitions) {
    hold();
    if (classes.size() == capacity) {
      capacity = 2 * capacity + 256;
      handles = Raw.UNSAFE.reallocateMemory(handles, (long) HANDLE * capacity);
    }
    long handle = handles + (long) HANDLE * classes.size();
    Raw.UNSAFE.putLong(handle, 0);
    classes.add(type);
    return Native.run(PIN, type, null, handle, redefinitions);
  }

  void release() {
    if (capacity > 0) {
      Native.run(UNPIN, null, null, handles, handles + (long) HANDLE * classes.size());
      classes.clear();
      Raw.UNSAFE.freeMemory(handles);
      handles = 0;
      capacity = 0;
    }
    if (holds) {
      holds = false;
      Holds.end();
    }
  }

  private static long pin() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Label stale = p.label();
    p.jumpIf(Vm.redefinitionsSoFar(p), Test.UNEQUAL, vm.b, stale);
    Word klass = p.load(p.load(vm.one, 0), VmClass.KLASS);
    p.call(Unexported.CONSTANT_POOL_HANDLE_NEW, vm.a, vm.handleOf(p.load(klass, VmClass.POOL)));
    vm.give(p.load(klass, VmClass.METHODS));
    p.mark(stale);
    return vm.finish();
  }

  /** The last first, which is where the VM looks for each. */
  private static long unpin() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Label loop = p.here();
    vm.giveIfZero(p.subtract(vm.b, vm.a), Word.ZERO);
    p.set(vm.b, p.add(vm.b, -HANDLE));
    p.call(Unexported.CONSTANT_POOL_HANDLE_END, vm.b);
    p.jump(loop);
    return vm.finish();
  }
}
