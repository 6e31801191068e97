package fleetwarm.node.replica;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import org.jspecify.annotations.Nullable;

/**
 * The sizes past which a node refuses publishes. It still pulls, and drops nothing.
 *
 * @param buildBytes of one build's entries and chunks, before compression
 * @param diskBytes of all builds together
 */
public record Quotas(long buildBytes, long diskBytes) {
  public static final Quotas STANDARD = new Quotas(2L << 30, 20L << 30);

  /** Room that is kept free on the file system: for pulling, for compactions and for packs. */
  public static final long RESERVE_BYTES = 512 << 20;

  /** Why a node that stores so much takes no entry of any build, or null if it has room. */
  public @Nullable String whyNodeIsFull(long storedBytes, long freeBytes) {
    if (storedBytes >= diskBytes) {
      return "the node has reached its quota of " + diskBytes + " bytes";
    }
    return freeBytes < RESERVE_BYTES
        ? "the node's file system has less than " + RESERVE_BYTES + " bytes free"
        : null;
  }

  /** Why the build takes no more entries, or null if it has room. */
  public @Nullable String whyBuildIsFull(Holding build) {
    return whyBuildIsFull(build.bytes(), build.id());
  }

  @Nullable String whyBuildIsFull(long storedBytes, BuildId build) {
    return storedBytes < buildBytes
        ? null
        : "the build %.16s has reached its quota of %s bytes"
            .formatted(build.fingerprint(), buildBytes);
  }
}
