package fleetwarm.client;

import java.util.Random;

/**
 * The client's random numbers, none of which is a secret. Under {@code java.util.secureRandomSeed}
 * the JDK's {@code ThreadLocalRandom} starts its security classes, which would then miss the
 * settings that a service makes in main.
 */
public final class Chance {
  public static final Random RANDOM = new Random();

  private Chance() {}
}
