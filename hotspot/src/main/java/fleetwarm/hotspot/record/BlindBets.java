package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Symbols;
import fleetwarm.hotspot.machine.VmTables;

/**
 * Keeps C2 from some bets in a method that is not hot. No profile tells whether those hold, so C2
 * makes each until its code has lost it. But a seeder hardly runs the code of such a method, and
 * every instance would lose the bet in its place. See journal/why-code-runs-without-its-entry.md.
 */
final class BlindBets {
  /** Their reasons, as HotSpot calls them. */
  private static final String[] REASONS = {
    "array_check", // An array is of exactly its declared type.
    "profile_predicate", // A test in a loop's usual branch passes even if that is not taken.
    "speculate_class_check", // A value is as it was at another instruction.
    "speculate_null_assert",
    "speculate_null_check"
  };

  /** With so many calls and turns of loops, plain {@code java} would have had C2's code. */
  private static final int HOT = 5000;

  /** More than any of C2's limits on traps. */
  private static final Word TOO_MANY = Word.of(1 << 20);

  private BlindBets() {}

  /** For the hook at a compile's first instruction: has it count as if they had often been lost. */
  static void avoid(Procedure p, Word compile, Word method) {
    Hooks.requireUse(
        Symbols.find(Unexported.COMPILE_TOO_MANY_TRAPS_IN_ALL), Unpublished.COMPILE_TRAPS);
    Label done = p.label();
    Word profile = p.load(method, VmProfile.OF_METHOD);
    p.jumpIfZero(profile, done);
    Word calls = p.load(profile, Unpublished.PROFILE_CALLS, 4);
    Word turns = p.load(profile, Unpublished.PROFILE_TURNS, 4);
    p.jumpIf(p.shift(p.add(calls, turns), -1), Test.NOT_BELOW, Word.of(HOT), done);
    for (String reason : REASONS) {
      long index = VmTables.constant("Deoptimization::Reason_".concat(reason));
      p.store(compile, Unpublished.COMPILE_TRAPS + Integer.BYTES * index, TOO_MANY, 4);
    }
    p.mark(done);
  }
}
