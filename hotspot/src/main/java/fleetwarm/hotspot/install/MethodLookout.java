package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmMethod;

/** Waits for methods to be called, or to lose their code. One that is unloaded is due too. */
public final class MethodLookout extends Lookout {
  private static final long LOOK = lookProcedure();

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

  private static long lookProcedure() {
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
}
