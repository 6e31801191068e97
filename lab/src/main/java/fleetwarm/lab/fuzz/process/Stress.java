package fleetwarm.lab.fuzz.process;

import fleetwarm.app.tiering.Thresholds;
import java.util.SplittableRandom;

/**
 * How a process is disturbed. A step is a request, an interpreted call or an interpreted backward
 * jump.
 *
 * @param deliveryStep the step at which the cache's entries arrive
 * @param seed for the remaining choices; with {@link Exits#AT_POINT}, the number of the point
 */
public record Stress(
    Thresholds thresholds, Compiles compiles, Exits exits, int deliveryStep, long seed) {
  /** Compiles within a short history, and late enough to trust some profiles. */
  public static final Thresholds QUICK = new Thresholds(17, 17, 4, 64);

  /** When the optimizer runs. */
  public enum Compiles {
    NEVER,
    AT_ONCE,
    /** The guest goes on for a while before a compile, and again before its code meets the gate. */
    LATE,
    /** On another thread while the guest runs, as in production. A seed does not replay this. */
    CONCURRENTLY
  }

  /** Where optimized code is forced back to the interpreter. */
  public enum Exits {
    NOWHERE,
    /** At one instruction of each code. */
    AT_POINT,
    /**
     * After the first call or barrier that returns or throws, as if the code had been discarded.
     */
    AFTER_CALLS,
    /** In both ways, at places that keep changing. */
    AT_RANDOM
  }

  public static Stress calm(Compiles compiles) {
    return new Stress(QUICK, compiles, Exits.NOWHERE, 0, 0);
  }

  /** Draws thresholds and exits, and a delivery at the start or among the given number of steps. */
  public static Stress random(SplittableRandom random, Compiles compiles, int steps) {
    int[] counts = {1, 3, 8, 17, 17, 24, 40};
    Thresholds thresholds =
        new Thresholds(
            counts[random.nextInt(counts.length)],
            counts[random.nextInt(counts.length)],
            random.nextBoolean() ? 2 : 32,
            64);
    Exits exits = random.nextBoolean() ? Exits.NOWHERE : Exits.values()[random.nextInt(1, 4)];
    int deliveryStep = random.nextInt(3) == 0 ? 0 : random.nextInt(steps / 2 + 1);
    return new Stress(thresholds, compiles, exits, deliveryStep, random.nextInt(1 << 20));
  }

  public Stress deliveringAt(int step) {
    return new Stress(thresholds, compiles, exits, step, seed);
  }

  public Stress exiting(Exits where, int point) {
    return new Stress(thresholds, compiles, where, deliveryStep, point);
  }
}
