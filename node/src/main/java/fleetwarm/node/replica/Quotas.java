package fleetwarm.node.replica;

/**
 * The sizes past which a node refuses publishes. It still pulls, and drops nothing.
 *
 * @param buildBytes of one build's entries and chunks, before compression
 * @param diskBytes of all builds together
 */
public record Quotas(long buildBytes, long diskBytes) {
  public static final Quotas STANDARD = new Quotas(2L << 30, 20L << 30);

  /** Room that is kept free on the file system, for pulling and for RocksDB's compactions. */
  static final long RESERVE_BYTES = 128 << 20;
}
