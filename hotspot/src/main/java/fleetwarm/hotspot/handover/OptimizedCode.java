package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.code.CompiledMethods;
import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.install.Reliances;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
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
  private static final int MOST_ROWS = 1 << 17;

  /** A row has the number of some code, and then its address. */
  private static final int ROW_BYTES = 16;

  private static final int ADDRESS = 8;

  /** More than a {@code DeoptimizationScope} takes. */
  private static final int SCOPE_BYTES = Unpublished.DEOPTIMIZATION_SCOPE_BYTES;

  /** Our {@code NMethodClosure} has these behind the address of its one function. */
  private static final int NEXT = 8;

  private static final int LIMIT = 16;

  private final long rows = Raw.UNSAFE.allocateMemory((long) ROW_BYTES * MOST_ROWS);
  private final long survey = surveying();
  private final long methods = Raw.allocate((long) Long.BYTES * MOST_METHODS);
  private final long list = listing();
  private final long deoptimize = deoptimizing();
  private long end = rows;

  /** Passes over the whole code cache. Only the code that is there now can be found afterwards. */
  void survey() {
    end = Native.run(survey, null, null, rows, rows + (long) ROW_BYTES * MOST_ROWS);
  }

  /**
   * The {@link VmMethod#id} of its method, and then of those that it has inlined, where one may
   * come twice. None if it is gone.
   */
  long[] methodsIn(int compileId) {
    long[] ids = new long[(int) Native.run(list, null, null, compileId, end)];
    Raw.UNSAFE.copyMemory(null, methods, ids, Raw.LONGS, (long) Long.BYTES * ids.length);
    return ids;
  }

  /** Takes it out of use, even in the frames that are running it. */
  void deoptimize(int compileId) {
    Native.run(deoptimize, null, null, compileId, end);
  }

  private long listing() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Label done = p.label();
    Word code = find(vm);
    Word own = p.call(Unexported.METHOD_JMETHOD_ID, p.load(code, Header.METHOD));
    p.store(Word.of(methods), 0, own);
    Word count = p.variable(Word.ONE);
    Label next = p.label();
    Word listed = CompiledMethods.each(p, code, next, done);
    Word id = p.call(Unexported.METHOD_JMETHOD_ID, listed);
    p.store(p.add(p.shift(count, 3), methods), 0, id);
    p.set(count, p.add(count, 1));
    p.jumpIf(count, Test.BELOW, Word.of(MOST_METHODS), next);
    p.mark(done);
    vm.give(count);
    return vm.finish();
  }

  private long deoptimizing() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word code = find(vm);
    Word scope = p.buffer(SCOPE_BYTES);
    p.call(Unexported.DEOPTIMIZATION_SCOPE_NEW, scope);
    p.call(Unexported.DEOPTIMIZATION_SCOPE_MARK, scope, code, Word.ZERO);
    p.call(Unexported.DEOPTIMIZATION_SCOPE_DEOPTIMIZE_MARKED, scope);
    return vm.finish();
  }

  /**
   * Takes a number and the end of the rows. Gives 0 from the procedure if that code has gone. No
   * code is freed until the procedure blocks.
   */
  private Word find(VmProcedure vm) {
    Procedure p = vm.code;
    Label gone = p.label();
    Label isMethod = p.label();
    Word row = p.variable(Word.of(rows - ROW_BYTES));
    Label next = p.here();
    p.set(row, p.add(row, ROW_BYTES));
    vm.giveIfZero(p.subtract(vm.b, row), Word.ZERO);
    p.jumpIf(p.load(row, 0, 4), Test.UNEQUAL, vm.a, next);

    Word code = p.load(row, ADDRESS);
    Word found = p.variable(Word.ZERO);
    Word cache = p.valueOf(Unexported.CODE_CACHE_LOCK);
    p.call(Unexported.MUTEX_LOCK_WITHOUT_SAFEPOINT_CHECK, cache);
    // Other code may have taken its place.
    p.jumpIf(p.call(Unexported.CODE_CACHE_FIND_BLOB, code), Test.UNEQUAL, code, gone);
    VmCode.jumpIfMethod(p, code, isMethod);
    p.jump(gone);
    p.mark(isMethod);
    p.jumpIf(p.load(code, Header.COMPILE_ID, 4), Test.UNEQUAL, vm.a, gone);
    jumpUnlessOptimized(p, code, gone);
    p.set(found, code);
    p.mark(gone);
    p.call(Unexported.MUTEX_UNLOCK, cache);
    vm.giveIfZero(found, Word.ZERO);
    return found;
  }

  /** Takes where the rows begin and must end, and gives where they do end. */
  private static long surveying() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word visitor = p.buffer(LIMIT + Long.BYTES);
    p.store(visitor, NEXT, vm.a);
    p.store(visitor, LIMIT, vm.b);
    Reliances.visitAllCode(p, visitor, addingRow());
    vm.give(p.load(visitor, NEXT));
    return vm.finish();
  }

  private static long addingRow() {
    Procedure p = new Procedure();
    Label done = p.label();
    Word visitor = p.argument(0);
    Word code = p.argument(1);
    jumpUnlessOptimized(p, code, done);
    Word row = p.load(visitor, NEXT);
    p.jumpIf(row, Test.EQUAL, p.load(visitor, LIMIT), done);
    p.store(row, 0, p.load(code, Header.COMPILE_ID, 4), 4);
    p.store(row, ADDRESS, code);
    p.store(visitor, NEXT, p.add(row, ROW_BYTES));
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }

  private static void jumpUnlessOptimized(Procedure p, Word code, Label target) {
    p.jumpIf(p.load(code, Header.LEVEL, 1), Test.UNEQUAL, Word.of(Header.TOP_LEVEL), target);
    Reliances.jumpIfUnloading(p, code, target);
  }
}
