package fleetwarm.client;

import java.util.Random;

/** Pauses between tries that double, and are random so that a crowd spreads out. */
public final class Backoff {
  private static final int FIRST_MS = 25;
  private static final int LAST_MS = 1_600;

  private final Random random;
  private int boundMs = FIRST_MS;

  public Backoff() {
    this(Chance.RANDOM);
  }

  Backoff(Random random) {
    this.random = random;
  }

  public int nextMs() {
    int pauseMs = boundMs / 2 + random.nextInt(boundMs / 2);
    boundMs = Math.min(2 * boundMs, LAST_MS);
    return pauseMs;
  }

  boolean isAtItsLongest() {
    return boundMs == LAST_MS;
  }

  void skipToTheLongest() {
    boundMs = LAST_MS;
  }

  void reset() {
    boundMs = FIRST_MS;
  }
}
