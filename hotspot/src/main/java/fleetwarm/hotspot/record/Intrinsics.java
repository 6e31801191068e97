package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmMethod;

/** The hook that notes each call which C2 replaces by an intrinsic, and can keep it from that. */
public final class Intrinsics {
  /** A byte, not 0 if C2 must do without it, for each intrinsic that comes before the adapters. */
  private static final long DECLINED =
      Raw.allocate(VmTables.constant("vmIntrinsics::_invokeBasic"));

  private Intrinsics() {}

  /** From now on, C2 takes a method's instructions in place of its intrinsic. */
  public static void decline(VmMethod method) {
    Raw.UNSAFE.putByteVolatile(null, DECLINED + method.intrinsic(), (byte) 1);
  }

  /**
   * @param generate stands for {@code LibraryIntrinsic::generate}, which gives 0 to leave a call
   * @param key that of each thread's {@link Trace}
   */
  static void install(long generate, Word key) {
    Procedure p = new Procedure();
    Label call = p.label();
    Label done = p.label();
    Word method =
        p.load(p.load(p.argument(0), Unpublished.INTRINSIC_METHOD), Unpublished.CI_SUBJECT);
    Word id = p.load(method, "Method::_intrinsic_id", 2);
    p.jumpUnlessZero(p.load(p.add(Word.of(DECLINED), id), 0, 1), call);
    Word next = p.call(generate, p.argument(0), p.argument(1));
    p.jumpIfZero(next, call);
    Word trace = p.call(Hooks.GET, key);
    p.jumpIfZero(trace, done);
    Hooks.append(p, trace, Trace.STEP_COUNT, method, Word.of(Trace.REPLACED));
    p.mark(done);
    p.give(next);
    p.mark(call);
    p.give(Word.ZERO);
    Detours.override(
        Unexported.LIBRARY_INTRINSIC_VTABLE, Unexported.LIBRARY_INTRINSIC_GENERATE, p.finish());
  }
}
