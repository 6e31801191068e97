package fleetwarm.hotspot.heritage;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.record.VmProfile;

/** The hooks by which C2 decides as it did in the last release, though it starts much sooner. */
final class Foresight {
  /** Only a compiler in C2's place would use this field of a profile. */
  private static final long CODE_BYTES = VmTables.offset("MethodData::_jvmci_ir_size");

  /** A fifth of the JVM's usual thresholds for C2, as in its own rule. */
  private static final int CALLS = 1_000;

  private static final int CALLS_WITH_TURNS = 120;
  private static final int CALLS_AND_TURNS = 3_000;
  private static final int TURNS = 8_000;

  private Foresight() {}

  static void install() {
    Detours detours = new Detours();
    detours.redirect(Hook.MATURE_PROFILE, judging(Detours.callee(Hook.MATURE_PROFILE)));
    long size = sizing(Detours.callee(Hook.COMPILED_SIZE));
    detours.redirect(Hook.COMPILED_SIZE, size);
    detours.redirect(Hook.COMPILED_AT_ALL, askingForAny(size));
  }

  /**
   * C2 inlines no method whose code is large. Until this one has code, it takes that to be of this
   * size. Otherwise callers that come first would grow far larger than they were.
   */
  static void expectCode(VmProfile profile, int bytes) {
    Raw.UNSAFE.putInt(profile.address + CODE_BYTES, bytes);
  }

  /** C2 would trust no profile while its thresholds are raised to hold it. */
  private static long judging(long original) {
    Procedure p = new Procedure();
    Label mature = p.label();
    Label usual = p.label();
    Word calls = p.shift(p.load(p.argument(0), Unpublished.PROFILE_CALLS, 4), -1);
    Word turns = p.shift(p.load(p.argument(0), Unpublished.PROFILE_TURNS, 4), -1);
    p.jumpIf(calls, Test.NOT_BELOW, Word.of(CALLS), mature);
    p.jumpIf(turns, Test.NOT_BELOW, Word.of(TURNS), mature);
    p.jumpIf(calls, Test.BELOW, Word.of(CALLS_WITH_TURNS), usual);
    p.jumpIf(p.add(calls, turns), Test.NOT_BELOW, Word.of(CALLS_AND_TURNS), mature);
    p.mark(usual);
    p.passTo(original);
    p.mark(mature);
    p.give(Word.ONE);
    return p.finish();
  }

  private static long askingForAny(long size) {
    Procedure p = new Procedure();
    Label none = p.label();
    p.jumpIfZero(p.call(size, p.argument(0)), none);
    p.give(Word.ONE);
    p.mark(none);
    p.give(Word.ZERO);
    return p.finish();
  }

  private static long sizing(long original) {
    Procedure p = new Procedure();
    Label known = p.label();
    Word bytes = p.low(p.call(original, p.argument(0)), 4);
    p.jumpUnlessZero(bytes, known);
    Word profile = p.load(p.load(p.argument(0), Unpublished.CI_SUBJECT), VmProfile.OF_METHOD);
    p.jumpIfZero(profile, known);
    p.set(bytes, p.load(profile, CODE_BYTES, 4));
    p.mark(known);
    p.give(bytes);
    return p.finish();
  }
}
