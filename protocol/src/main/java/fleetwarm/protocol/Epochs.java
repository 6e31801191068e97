package fleetwarm.protocol;

/**
 * A build's epoch also counts its purges. So that count is stored, replicated and recovered as the
 * epoch is, and outlasts all the build's notes.
 */
public final class Epochs {
  private static final long PER_PURGE = 1_000_000;

  private Epochs() {}

  /** The epoch that a retire or a purge begins. */
  public static long after(long epoch, boolean isPurge) {
    return isPurge ? (purgesBefore(epoch) + 1) * PER_PURGE : epoch + 1;
  }

  /** Whether a retire began this epoch, so that instances may still run the code of the last. */
  public static boolean followsARetire(long epoch) {
    return epoch % PER_PURGE != 0;
  }

  public static long purgesBefore(long epoch) {
    return epoch / PER_PURGE;
  }
}
