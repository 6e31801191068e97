package fleetwarm.lab.fuzz.process;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.LinkedCode;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Tampers with installed code so that it leaves for the interpreter where it need not. */
final class ForcedExits {
  /**
   * A call's state is that after it, and a barrier may be suspended: both are left through {@link
   * LinkedCode#valid}. The accesses have no state of their own when their object cannot be null.
   */
  private static final Set<Integer> NOT_REPLACED =
      Set.of(
          Op.CALL,
          Op.CALL_VIRTUAL,
          Op.INITIALIZE,
          Op.EXIT,
          Op.HAND_OVER,
          Op.GET_FIELD,
          Op.GET_FIELD_REF,
          Op.PUT_FIELD,
          Op.PUT_FIELD_REF,
          Op.ARRAY_LENGTH);

  private final Stress stress;
  private final SplittableRandom random;
  private final Map<LinkedCode, Original> originals = new HashMap<>();
  private int mostPoints;

  private record Original(long[] words, int[] points) {}

  ForcedExits(Stress stress) {
    this.stress = stress;
    this.random = new SplittableRandom(stress.seed());
  }

  /** Returns the most places to exit that any one code had. */
  int mostPoints() {
    return mostPoints;
  }

  void tamperWith(LinkedCode code) {
    Original original = originals.computeIfAbsent(code, ForcedExits::original);
    mostPoints = Math.max(mostPoints, original.points().length);
    switch (stress.exits()) {
      case NOWHERE -> {}
      case AT_POINT -> plant(code, original, (int) stress.seed());
      case AFTER_CALLS -> code.valid = false;
      case AT_RANDOM -> {
        long[] words = original.words();
        System.arraycopy(words, 0, code.code.words(), 0, words.length);
        code.valid = random.nextInt(4) != 0;
        if (random.nextBoolean()) {
          plant(code, original, random.nextInt(words.length));
        }
      }
    }
  }

  private static void plant(LinkedCode code, Original original, int point) {
    if (original.points().length > 0) {
      int pc = original.points()[point % original.points().length];
      long word = original.words()[pc];
      int opcode = Body.isBranch(Op.opcode(word)) ? Op.JUMP : Op.HAND_OVER;
      code.code.words()[pc] = Op.word(opcode, 0, 0, 0, Op.d(word));
    }
  }

  private static Original original(LinkedCode code) {
    long[] words = code.code.words().clone();
    return new Original(
        words, IntStream.range(0, words.length).filter(pc -> canExit(code.code, pc)).toArray());
  }

  private static boolean canExit(Code code, int pc) {
    long[] words = code.words();
    int opcode = Op.opcode(words[pc]);
    if (Body.isBranch(opcode)) {
      return Op.opcode(words[Op.d(words[pc])]) == Op.EXIT;
    }
    if (Arithmetic.isDivision(opcode)) {
      return Op.c(words[pc]) < code.firstConstant(); // Dividing by a constant needs no state.
    }
    return Objects.requireNonNull(Op.shape(opcode)).endsWith("S") && !NOT_REPLACED.contains(opcode);
  }
}
