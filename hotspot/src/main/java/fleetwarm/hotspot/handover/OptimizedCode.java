package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.code.CompiledMethods;
import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmCode;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;

/** Looks up code of C2's by its number, whether it is shared or not, and in use or displaced. */
final class OptimizedCode {
  private static final int MOST_METHODS = 512;

  /** More than a {@code DeoptimizationScope} takes. */
  private static final int SCOPE_BYTES = Unpublished.DEOPTIMIZATION_SCOPE_BYTES;

  /** Our {@code NMethodClosure} has these behind the address of its one function. */
  private static final int WANTED = 8;

  private static final int FOUND = 16;

  private final long functions = Raw.allocate(Long.BYTES);
  private final long methods = Raw.allocate((long) Long.BYTES * MOST_METHODS);
  private final long list = listing();
  private final long deoptimize = deoptimizing();

  OptimizedCode() {
    Raw.UNSAFE.putLong(null, functions, VmCode.forMethods(visiting()));
  }

  /**
   * The {@link VmMethod#id} of its method, and of those that it has inlined. None if it is gone.
   */
  long[] methodsIn(int compileId) {
    long[] ids = new long[(int) Native.run(list, null, null, compileId, 0)];
    Raw.UNSAFE.copyMemory(null, methods, ids, Raw.LONGS, (long) Long.BYTES * ids.length);
    return ids;
  }

  /** Takes it out of use, even in the frames that are running it. */
  void deoptimize(int compileId) {
    Native.run(deoptimize, null, null, compileId, 0);
  }

  private long listing() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Label done = p.label();
    Word code = find(vm);
    Word count = p.variable(Word.ZERO);
    Label next = p.label();
    Word listed = CompiledMethods.each(p, code, next, done);
    Word id = p.call(Libjvm.symbol(Unexported.METHOD_JMETHOD_ID), listed);
    p.store(p.add(p.shift(count, 3), methods), 0, id);
    p.set(count, p.add(count, 1));
    p.jump(next);
    p.mark(done);
    vm.give(count);
    return vm.finish();
  }

  private long deoptimizing() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word code = find(vm);
    Word scope = p.buffer(SCOPE_BYTES);
    p.call(Libjvm.symbol(Unexported.DEOPTIMIZATION_SCOPE_NEW), scope);
    p.call(Libjvm.symbol(Unexported.DEOPTIMIZATION_SCOPE_MARK), scope, code, Word.ZERO);
    p.call(Libjvm.symbol(Unexported.DEOPTIMIZATION_SCOPE_DEOPTIMIZE_MARKED), scope);
    return vm.finish();
  }

  /** Gives 0 from the procedure if there is none. No code is freed until it blocks. */
  private Word find(VmProcedure vm) {
    Procedure p = vm.code;
    Word visitor = p.buffer(FOUND + Long.BYTES);
    p.store(visitor, 0, Word.of(functions));
    p.store(visitor, WANTED, vm.a);
    p.store(visitor, FOUND, Word.ZERO);
    Word cache = p.load(Word.of(Libjvm.symbol(Unexported.CODE_CACHE_LOCK)), 0);
    p.call(Libjvm.symbol(Unexported.MUTEX_LOCK_WITHOUT_SAFEPOINT_CHECK), cache);
    p.call(Libjvm.symbol(Unexported.CODE_CACHE_NMETHODS_DO), visitor);
    p.call(Libjvm.symbol(Unexported.MUTEX_UNLOCK), cache);
    Word code = p.load(visitor, FOUND);
    vm.giveIfZero(code, Word.ZERO);
    return code;
  }

  private static long visiting() {
    Procedure p = new Procedure();
    Label done = p.label();
    Word visitor = p.argument(0);
    Word code = p.argument(1);
    p.jumpIf(p.load(code, Header.COMPILE_ID, 4), Test.UNEQUAL, p.load(visitor, WANTED), done);
    p.jumpIf(p.load(code, Header.LEVEL, 1), Test.UNEQUAL, Word.of(Header.TOP_LEVEL), done);
    p.jumpUnlessZero(p.low(p.call(Libjvm.symbol(Unexported.NMETHOD_IS_UNLOADING), code), 1), done);
    p.store(visitor, FOUND, code);
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }
}
