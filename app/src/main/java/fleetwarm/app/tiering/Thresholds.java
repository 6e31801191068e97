package fleetwarm.app.tiering;

/**
 * When code is compiled and when it is given up. None of this changes what code may assume, so it
 * is not in the fingerprint.
 *
 * @param hotCalls the interpreted calls that make a routine hot
 * @param hotJumps the backward jumps in one call that make a loop worth entering while it runs
 * @param exitLimit code that exits this often within {@code exitWindow} entries is discarded
 */
public record Thresholds(int hotCalls, int hotJumps, int exitLimit, int exitWindow) {
  /** See journal/tiering.md. */
  public static Thresholds standard() {
    return new Thresholds(
        /* hotCalls= */ 32, /* hotJumps= */ 2000, /* exitLimit= */ 32, /* exitWindow= */ 4096);
  }
}
