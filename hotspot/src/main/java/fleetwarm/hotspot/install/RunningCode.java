package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.MethodWords;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * Finds the optimized code that methods run now, in one pass over all code. <em>Local</em> code is
 * what this JVM's own C2 has compiled outside the boot loader.
 */
public final class RunningCode {
  /** How many methods run shared code, and how many run local code. */
  public record Count(int shared, int local) {}

  private static final int MOST = 65_536;

  /** Our {@code NMethodClosure} has these behind the address of its one function. */
  private static final int NEXT = 8;

  private static final int END = 16;
  private static final int SHARED = 24;
  private static final int LOCAL = 28;
  private static final long LIST = list();

  private RunningCode() {}

  public static Count count() {
    return list(0, 0);
  }

  /**
   * For each method that runs local code, the address of its class. That class may be gone by now,
   * so an address is only good for comparing.
   */
  public static long[] localHolders() {
    long list = Raw.UNSAFE.allocateMemory((long) MOST * Long.BYTES);
    try {
      long[] holders = new long[Math.min(list(list, MOST).local, MOST)];
      for (int i = 0; i < holders.length; i++) {
        holders[i] = Raw.word(list + (long) i * Long.BYTES);
      }
      return holders;
    } finally {
      Raw.UNSAFE.freeMemory(list);
    }
  }

  private static Count list(long list, int capacity) {
    long counts = Native.run(LIST, null, null, list, list + (long) capacity * Long.BYTES);
    return new Count((int) counts, (int) (counts >>> Integer.SIZE));
  }

  private static long list() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word visitor = p.buffer(SHARED + Long.BYTES);
    p.store(visitor, NEXT, vm.a);
    p.store(visitor, END, vm.b);
    p.store(visitor, SHARED, Word.ZERO);
    Reliances.visitAllCode(p, visitor, lister());
    vm.give(p.load(visitor, SHARED)); // Both counts.
    return vm.finish();
  }

  private static long lister() {
    Procedure p = new Procedure();
    Label done = p.label();
    Label local = p.label();
    Word visitor = p.argument(0);
    Word code = p.argument(1);
    p.jumpIf(p.load(code, Header.LEVEL, 1), Test.UNEQUAL, Word.of(Header.TOP_LEVEL), done);
    Reliances.jumpIfUnloading(p, code, done);
    Word method = p.load(code, Header.METHOD);
    p.jumpIf(p.load(method, VmMethod.CODE), Test.UNEQUAL, code, done);
    p.jumpIf(p.load(code, Header.NAME), Test.UNEQUAL, Word.of(Reliances.NAME), local);
    p.store(visitor, SHARED, p.add(p.load(visitor, SHARED, 4), 1), 4);
    p.jump(done);
    p.mark(local);
    Word holder = MethodWords.holderOf(p, method);
    Word boot = p.valueOf(Unexported.CLASS_LOADER_DATA_THE_NULL_CLASS_LOADER_DATA);
    Word loader = p.load(holder, "Klass::_class_loader_data");
    p.jumpIf(loader, Test.EQUAL, boot, done);
    p.store(visitor, LOCAL, p.add(p.load(visitor, LOCAL, 4), 1), 4);
    Word next = p.load(visitor, NEXT);
    p.jumpIf(next, Test.EQUAL, p.load(visitor, END), done);
    p.store(next, 0, holder);
    p.store(visitor, NEXT, p.add(next, Long.BYTES));
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }
}
