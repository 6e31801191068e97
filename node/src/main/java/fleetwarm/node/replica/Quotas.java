package fleetwarm.node.replica;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Scope;
import org.jspecify.annotations.Nullable;

/**
 * The sizes past which a node refuses publishes. It still pulls, and drops nothing.
 *
 * @param buildBytes of one build's entries and chunks, before compression
 * @param serviceBytes of all builds of one service; builds of no service have no such limit
 * @param diskBytes of all builds together
 */
public record Quotas(long buildBytes, long serviceBytes, long diskBytes) {
  public static final Quotas STANDARD = new Quotas(2L << 30, 20L << 30);

  /** Room that is kept free on the file system: for pulling, for compactions and for packs. */
  public static final long RESERVE_BYTES = 512 << 20;

  /** One service may then fill a quarter of the disk's quota. */
  public Quotas(long buildBytes, long diskBytes) {
    this(buildBytes, diskBytes / 4, diskBytes);
  }

  /** Why a build's service takes no more entries when it stores so much, or null. */
  public @Nullable String whyServiceIsFull(long storedBytes, Hash build) {
    return storedBytes < serviceBytes || Scope.ownerOf(build).isEmpty()
        ? null
        : "the service of the build %.16s has reached its quota of %s bytes"
            .formatted(build, serviceBytes);
  }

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
