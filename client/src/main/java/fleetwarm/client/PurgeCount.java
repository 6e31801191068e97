package fleetwarm.client;

/** How often a cluster has purged a build. A cluster that is deployed anew counts from 0. */
public record PurgeCount(long cluster, long count) {
  /** Before any answer. */
  public static final PurgeCount UNKNOWN = new PurgeCount(0, -1);

  boolean isKnown() {
    return count >= 0;
  }

  /** Whether it counts a purge that the other does not. */
  public boolean exceeds(PurgeCount other) {
    return count > (cluster == other.cluster ? Math.max(other.count, 0) : 0);
  }

  /**
   * What is known once a node has told its count.
   *
   * @param isCurrent false if that node may be behind its peers
   */
  PurgeCount after(PurgeCount told, boolean isCurrent) {
    return told.isKnown() && (isCurrent || told.cluster != cluster || told.count > count)
        ? told
        : this;
  }
}
