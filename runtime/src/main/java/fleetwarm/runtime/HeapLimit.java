package fleetwarm.runtime;

import fleetwarm.runtime.model.Sizes;

/**
 * What a guest's reachable objects may take. Neither figure depends on the cache or on the tiers.
 *
 * @param stockBytes by the sizes that they have on the stock JVM
 * @param hostBytes by the sizes that they have here
 */
public record HeapLimit(long stockBytes, long hostBytes) {
  private static final long LEAST_RESERVE = 256 << 20;

  /** For the host itself, the client's buffers and one compile. */
  private static final long FIXED_BYTES = 8 << 20;

  /** Only the host's heap sets a limit. */
  public static HeapLimit standard() {
    return of(Long.MAX_VALUE);
  }

  /**
   * What {@code -Xmx} is to the stock JVM. A quarter of the host's heap stays with the runtime and
   * the cache's client, and up to half of a small one.
   */
  public static HeapLimit of(long stockBytes) {
    long hostBytes = Runtime.getRuntime().maxMemory() - reserve();
    return new HeapLimit(Math.min(stockBytes, hostBytes), hostBytes);
  }

  /** The part of the host's heap that installed code keeps, however much the guest needs. */
  public static long codeBytes() {
    return reserve() / 8;
  }

  /**
   * What is left of {@link #hostBytes} beside a build that outgrows its part of the reserve. Code
   * and claims keep their room, whether or not there are any. The guest keeps a quarter at least.
   */
  public long hostBytesBeside(long buildBytes) {
    long excess = buildBytes - Math.max(reserve() / 4, reserve() - 2 * codeBytes() - FIXED_BYTES);
    return Math.max(hostBytes / 4, hostBytes - Math.max(0, excess));
  }

  /**
   * Tells whether a build leaves the guest its limit once all its classes are initialized.
   * Otherwise the host's heap fills first, and when it does depends on what else lies there.
   */
  public boolean holdsBeside(long heldBytes, long classFileBytes) {
    return hostBytesBeside(heldBytes + Sizes.ofInitialized(classFileBytes)) > hostBytes / 4;
  }

  private static long reserve() {
    long heap = Runtime.getRuntime().maxMemory();
    return Math.min(heap / 2, Math.max(LEAST_RESERVE, heap / 4));
  }
}
