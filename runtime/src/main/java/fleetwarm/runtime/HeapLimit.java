package fleetwarm.runtime;

/**
 * What a guest's reachable objects may take. Neither figure depends on the cache or on the tiers.
 *
 * @param stockBytes by the sizes that they have on the stock JVM
 * @param hostBytes by the sizes that they have here
 */
public record HeapLimit(long stockBytes, long hostBytes) {
  private static final long LEAST_RESERVE = 256 << 20;

  /** Only the host's heap sets a limit. */
  public static HeapLimit standard() {
    return of(Long.MAX_VALUE);
  }

  /**
   * What {@code -Xmx} is to the stock JVM. A quarter of the host's heap stays with the runtime and
   * the cache's client, and up to half of a small one.
   */
  public static HeapLimit of(long stockBytes) {
    long heap = Runtime.getRuntime().maxMemory();
    long hostBytes = heap - Math.min(heap / 2, Math.max(LEAST_RESERVE, heap / 4));
    return new HeapLimit(Math.min(stockBytes, hostBytes), hostBytes);
  }
}
