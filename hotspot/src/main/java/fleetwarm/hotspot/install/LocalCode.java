package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;

/** Finds what this JVM's own C2 has compiled outside the boot loader, in one pass over all code. */
public final class LocalCode {
  private static final int MOST = 65_536;

  /** Our {@code NMethodClosure} has these behind the address of its one function. */
  private static final int NEXT = 8;

  private static final int END = 16;
  private static final long LIST = list();

  private LocalCode() {}

  /**
   * For each method that runs such code, the address of its class. That class may be gone by now,
   * so an address is only good for comparing.
   */
  public static long[] holders() {
    long list = Raw.UNSAFE.allocateMemory((long) MOST * Long.BYTES);
    try {
      long end = Native.run(LIST, null, null, list, list + (long) MOST * Long.BYTES);
      long[] holders = new long[(int) (end - list) / Long.BYTES];
      for (int i = 0; i < holders.length; i++) {
        holders[i] = Raw.word(list + (long) i * Long.BYTES);
      }
      return holders;
    } finally {
      Raw.UNSAFE.freeMemory(list);
    }
  }

  private static long list() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word visitor = p.buffer(END + Long.BYTES);
    p.store(visitor, NEXT, vm.a);
    p.store(visitor, END, vm.b);
    Reliances.visitAllCode(p, visitor, lister());
    vm.give(p.load(visitor, NEXT));
    return vm.finish();
  }

  private static long lister() {
    Procedure p = new Procedure();
    Label done = p.label();
    Word visitor = p.argument(0);
    Word code = p.argument(1);
    p.jumpIf(p.load(code, Header.LEVEL, 1), Test.UNEQUAL, Word.of(Header.TOP_LEVEL), done);
    p.jumpIf(p.load(code, Header.NAME), Test.EQUAL, Word.of(Reliances.NAME), done);
    Reliances.jumpIfUnloading(p, code, done);
    Word method = p.load(code, Header.METHOD);
    p.jumpIf(p.load(method, VmMethod.CODE), Test.UNEQUAL, code, done);
    Word bytecode = p.load(method, VmTables.offset("Method::_constMethod"));
    Word pool = p.load(bytecode, VmTables.offset("ConstMethod::_constants"));
    Word holder = p.load(pool, VmTables.offset("ConstantPool::_pool_holder"));
    Word boot = Word.of(Libjvm.symbol(Unexported.CLASS_LOADER_DATA_THE_NULL_CLASS_LOADER_DATA));
    Word loader = p.load(holder, VmTables.offset("Klass::_class_loader_data"));
    p.jumpIf(loader, Test.EQUAL, p.load(boot, 0), done);
    Word next = p.load(visitor, NEXT);
    p.jumpIf(next, Test.EQUAL, p.load(visitor, END), done);
    p.store(next, 0, holder);
    p.store(visitor, NEXT, p.add(next, Long.BYTES));
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }
}
