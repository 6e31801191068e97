package fleetwarm.node.serve;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import fleetwarm.node.replica.Bookmark;
import fleetwarm.node.replica.View;
import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.SealedSegment;
import fleetwarm.protocol.Sealer;

/**
 * What a stored pack was made from.
 *
 * @param build what the node held of the build then
 * @param keyId tells the key that sealed it
 * @param covered the last record of the log that it accounts for
 * @param position the bookmark of a follower that has read all of it
 * @param wholeAfter the record after which it leaves out no variant
 * @param digest see {@link PackPlan#digest}
 * @param costMs how long it took to make
 * @param wasHurried whether some of it is uncompressed
 */
record PackLabel(
    Holding build,
    String cohort,
    Hash keyId,
    long covered,
    byte[] position,
    long wholeAfter,
    long digest,
    long costMs,
    boolean wasHurried) {
  /** Raise it when the file or the segments change their form. All packs are then made again. */
  private static final int FORM = 1;

  /**
   * Whether the node's log begins with the very records that the pack was made from, and its keys
   * are the same. The node judges it as it judges a follower's bookmark, so a pack does not fit a
   * store that was emptied, replaced or set back to before it.
   */
  boolean fits(View view, Sealer sealer) {
    return covered <= Math.min(view.end(), view.reachedBy(Bookmark.decode(position)))
        && keyId.equals(SealedSegment.keyId(sealer, build.id().fingerprint()));
  }

  /**
   * Whether it lacks little of the build, and hardly any of what has come since a call to seed that
   * again. What it lacks would follow it unsorted, and an instance keeps the first variant.
   */
  boolean isRecent(Shelf shelf) {
    Holding now = shelf.build(build.id().fingerprint());
    long request = Repairs.arrivalOfRequest(shelf, build.id());
    return now.bytes() <= 2 * build.bytes()
        && (request < 0 || now.entries() - build.entries() <= (build.entries() - request) / 10);
  }

  static PackLabel read(ByteReader in) {
    if (in.u8() != FORM) {
      throw new MalformedException("another release has written it");
    }
    return new PackLabel(
        Holding.read(in),
        in.string(),
        Hash.read(in),
        in.natural(),
        in.bytes(),
        in.natural(),
        in.unsigned(),
        in.natural(),
        in.u8() != 0);
  }

  void write(ByteWriter out) {
    build.write(out.u8(FORM));
    keyId.write(out.string(cohort));
    out.unsigned(covered).bytes(position).unsigned(wholeAfter).unsigned(digest).unsigned(costMs);
    out.u8(wasHurried ? 1 : 0);
  }
}
