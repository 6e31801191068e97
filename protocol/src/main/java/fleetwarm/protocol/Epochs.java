package fleetwarm.protocol;

/**
 * A retire raises a build's epoch by one. A purge of an earlier release raised it to the next
 * million, and that release's clients still need the count of those purges.
 */
public final class Epochs {
  private static final long PER_PURGE = 1_000_000;

  private Epochs() {}

  /** The epoch that a purge begins. */
  public static long afterAPurge(long epoch) {
    return (purgesBefore(epoch) + 1) * PER_PURGE;
  }

  /** Whether a retire began this epoch, so that instances may still run the code of the last. */
  public static boolean followsARetire(long epoch) {
    return epoch % PER_PURGE != 0;
  }

  public static long purgesBefore(long epoch) {
    return epoch / PER_PURGE;
  }
}
