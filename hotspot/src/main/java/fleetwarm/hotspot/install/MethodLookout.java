package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.MethodWords;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmMethod;

/** Waits for methods to be called, or to lose their code. One that is unloaded is due too. */
public final class MethodLookout extends Lookout {
  private static final long LOOK = lookProcedure(/* wantsProfiles= */ false);

  private boolean awaitsCalls;

  /** The method is given by its {@link VmMethod#id}. */
  public void awaitCalls(long method, int number, int calls) {
    awaitsCalls = true;
    add(method, number, -calls);
  }

  /** For code of C2's. */
  public void awaitLoss(long method, int number, int compileId) {
    add(method, number, compileId);
  }

  /** Returns how many are due. */
  public int look() {
    return look(LOOK, null);
  }

  /**
   * The same, but a method that C2 could inline is not due before it has the profile for that. See
   * journal/half-made-packs.md.
   */
  public int lookForProfiled() {
    return look(ForProfiles.LOOK, null);
  }

  @Override
  boolean mayHaveEventsSince(long time) {
    return awaitsCalls || VmEvents.hasLossSince(time);
  }

  /** Of a row that is due. */
  public long method(int index) {
    return Raw.word(dueRow(index));
  }

  public int compileId(int index) {
    return Raw.i4(dueRow(index) + DETAIL);
  }

  /** Few instances ever need it. */
  private static final class ForProfiles {
    static final long LOOK = lookProcedure(/* wantsProfiles= */ true);
  }

  private static long lookProcedure(boolean wantsProfiles) {
    Looking each = new Looking();
    Procedure p = each.vm.code;
    Label forCalls = p.label();
    Word method = p.load(p.load(each.row, 0), 0);
    p.jumpIfZero(method, each.due);
    Word code = p.load(method, VmMethod.CODE);
    Word detail = p.load(each.row, DETAIL, 4);
    p.jumpUnlessZero(p.shift(detail, -31), forCalls);
    each.heed(VmEvents.slotOfLoss(p, detail));
    p.jumpIfZero(code, each.due);
    p.jumpIf(p.load(code, Header.COMPILE_ID, 4), Test.UNEQUAL, detail, each.due);
    p.jump(each.notDue);

    p.mark(forCalls);
    if (wantsProfiles) {
      holdBackUnprofiled(each, method);
    }
    p.jumpUnlessZero(code, each.due);
    Word counters = p.load(method, "Method::_method_counters");
    each.heed(VmEvents.slotOfFirstCall(p, method));
    p.jumpIfZero(counters, each.notDue);
    each.heed(Word.of(VmEvents.ALWAYS)); // Later calls are no events.
    p.jumpUnlessZero(p.load(method, "Method::_method_data"), each.due);
    Word calls = p.shift(p.load(counters, "MethodCounters::_invocation_counter", 4), -1);
    p.jumpIf(calls, Test.NOT_BELOW, p.subtract(Word.ZERO, p.withSign(detail)), each.due);
    return each.finish();
  }

  private static void holdBackUnprofiled(Looking each, Word method) {
    Procedure p = each.vm.code;
    Label usual = p.label();
    Word body = MethodWords.bodyOf(p, method);
    Word bytes = p.load(body, "ConstMethod::_code_size", 2);
    p.jumpIf(Word.of(VmFlags.get("FreqInlineSize")), Test.BELOW, bytes, usual);
    Maturity.jumpIfReachedBy(p, method, usual);
    each.heed(Word.of(VmEvents.ALWAYS));
    p.jump(each.notDue);
    p.mark(usual);
  }
}
