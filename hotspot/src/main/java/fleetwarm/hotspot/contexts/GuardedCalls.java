package fleetwarm.hotspot.contexts;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.HexFormat;

/**
 * The hook on C2's choice of how to make a call. Where that choice ends in a call through a table,
 * this puts a test for each of the {@link Guesses} before that call, in place of C2's own tests.
 * Each is built as C2 builds one. A receiver that passes none goes through the table, so a wrong
 * guess costs no deoptimization.
 */
final class GuardedCalls {
  private static final int CALLEE = 1;
  private static final int DISPATCHES = 3;
  private static final int STATE = 4;
  private static final int MAY_INLINE = 5;
  private static final int SPECULATED = 6;
  private static final int MAY_REPLACE = 7;

  // A procedure has no floats, which C passes in xmm0.
  /** {@code movd eax, xmm0; ret} */
  private final long getFloat = place("660f7ec0" + "c3");

  /** {@code movd xmm0, edi; ret} */
  private final long setFloat = place("660f6ec7" + "c3");

  /** {@code cvtsi2ss xmm0, rdi; cvtsi2ss xmm1, rsi; divss xmm0, xmm1; ret} */
  private final long setRatio = place("f3480f2ac7" + "f3480f2ace" + "f30f5ec1" + "c3");

  private final long original;
  private final Procedure p = new Procedure();
  private final Word weight = p.call(getFloat);
  private final Word callee = p.argument(CALLEE);
  private final Word state = p.argument(STATE);
  private final Label done = p.label();

  private GuardedCalls(long original) {
    this.original = original;
  }

  /** Gives what stands in for {@code Compile::call_generator}. */
  static long choosing(long original, Guesses guesses) {
    return new GuardedCalls(original).assemble(guesses);
  }

  private long assemble(Guesses guesses) {
    Word mayInline = p.low(p.argument(MAY_INLINE), 1);
    Word mayReplace = p.low(p.argument(MAY_REPLACE), 1);
    Word dispatches = p.low(p.argument(DISPATCHES), 1);
    Word way = choose(callee, dispatches, mayInline, p.argument(SPECULATED), mayReplace);
    p.jumpIfZero(dispatches, done);
    p.jumpIfZero(mayInline, done);
    Word keepsIntrinsic = p.and(p.lesser(isHashCode(), mayReplace), 1);
    leaveUnlessEndsInTable(way, keepsIntrinsic);
    Word caller = p.load(state, Unpublished.STATE_METHOD);
    Word bci = p.load(state, Unpublished.STATE_BCI, 4);
    Word named = p.call(Unexported.CI_METHOD_GET_DECLARED_METHOD_HOLDER_AT_BCI, caller, bci);
    p.jumpIfZero(p.load(named, Unpublished.CI_SUBJECT), done);
    Word picked = p.buffer(Guesses.BYTES);
    p.jumpIfZero(p.call(guesses.pick, state, picked), done);

    // The last test is built first. Each gets the calls that those before it let through.
    p.set(way, choose(callee, Word.ONE, /* mayInline= */ Word.ZERO, Word.ZERO, keepsIntrinsic));
    Word left = othersIn(picked);
    for (int i = Guesses.MOST - 1; i >= 0; i--) {
      Label next = p.label();
      Word receiver = p.load(picked, Guesses.FIRST_ROW + (long) ContextTree.ROW * i);
      p.jumpIfZero(receiver, next);
      Word method = select(caller, named, receiver, next);
      Word hit = choose(method, /* dispatches= */ Word.ZERO, Word.ONE, Word.ZERO, Word.ONE);
      p.jumpIfZero(hit, next);
      p.set(left, p.add(left, countIn(picked, i)));
      p.call(setRatio, countIn(picked, i), left);
      p.set(way, p.call(Unexported.CALL_GENERATOR_FOR_PREDICTED_CALL, receiver, way, hit));
      p.mark(next);
    }
    p.mark(done);
    p.give(way);
    return p.finish();
  }

  /** A choice that ends in a trap stays, as C2 knows more after such a call. */
  private void leaveUnlessEndsInTable(Word way, Word keepsIntrinsic) {
    Label last = p.label();
    Label fits = p.label();
    Word missed = p.variable(way);
    Label behindTest = p.here();
    p.jumpIfZero(missed, done);
    Word kind = p.load(missed, 0);
    p.jumpIf(kind, Test.UNEQUAL, kindOf(Unexported.PREDICTED_CALL_VTABLE), last);
    p.set(missed, p.load(missed, Unpublished.PREDICTED_CALL_IF_MISSED));
    p.jump(behindTest);
    p.mark(last);
    p.jumpIf(kind, Test.EQUAL, kindOf(Unexported.LATE_VIRTUAL_CALL_VTABLE), fits);
    p.jumpIf(kind, Test.UNEQUAL, kindOf(Unexported.LIBRARY_INTRINSIC_VTABLE), done);
    p.jumpIfZero(keepsIntrinsic, done);
    p.mark(fits);
  }

  /**
   * C2's code for {@code Object.hashCode} reads the header before it goes through the table. No
   * other intrinsic may follow a test, as C2 has no way out there if an intrinsic declines.
   */
  private Word isHashCode() {
    Label other = p.label();
    Word is = p.variable(Word.ZERO);
    Word method = p.load(callee, Unpublished.CI_SUBJECT);
    Word intrinsic = p.load(method, "Method::_intrinsic_id", 2);
    p.jumpIf(
        intrinsic,
        Test.UNEQUAL,
        Word.of(VmMethod.intrinsicOf(Object.class, "hashCode", "()I")),
        other);
    p.set(is, Word.ONE);
    p.mark(other);
    return is;
  }

  /** A receiver that is not of the type which the call names is left to the VM, which throws. */
  private Word select(Word caller, Word named, Word receiver, Label none) {
    p.jumpIfZero(p.low(p.call(Unexported.CI_KLASS_IS_SUBTYPE_OF, receiver, named), 1), none);
    Word method =
        p.call(
            Unexported.CI_METHOD_RESOLVE_INVOKE,
            callee,
            p.load(caller, Unpublished.CI_METHOD_HOLDER),
            receiver,
            /* check_access */ Word.ONE,
            /* allow_abstract */ Word.ZERO);
    p.jumpIfZero(method, none);
    return method;
  }

  /** Never 0, as C2 takes a test that cannot fail for one without a profile. */
  private Word othersIn(Word picked) {
    Word calls = p.load(picked, Guesses.CALLS);
    Word others = p.variable(calls);
    for (int i = 0; i < Guesses.MOST; i++) {
      p.set(others, p.subtract(others, p.lesser(others, countIn(picked, i))));
    }
    return p.add(p.add(others, p.shift(calls, -10)), 1);
  }

  private Word countIn(Word picked, int row) {
    return p.load(picked, Guesses.FIRST_ROW + (long) ContextTree.ROW * row + ContextTree.COUNT);
  }

  private Word choose(Word method, Word dispatches, Word mayInline, Word guess, Word mayReplace) {
    Word compile = p.argument(0);
    Word slot = p.argument(2);
    p.call(setFloat, weight);
    return p.call(original, compile, method, slot, dispatches, state, mayInline, guess, mayReplace);
  }

  private static Word kindOf(String table) {
    return Word.of(Libjvm.kind(table));
  }

  private static long place(String hex) {
    return Native.place(HexFormat.of().parseHex(hex));
  }
}
