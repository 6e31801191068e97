package fleetwarm.node.replica;

/** The durable part of this node's log at one instant. Immutable, so any thread may use it. */
public final class View {
  private final Identity identity;
  private final byte[] position;
  private final long end;

  View(Identity identity, Bookmark bookmark, long end) {
    this.identity = identity;
    this.position = bookmark.encode();
    this.end = end;
  }

  /** The number of the last record. */
  public long end() {
    return end;
  }

  /** The encoded bookmark of a follower that has been sent all of this view. Do not change it. */
  public byte[] position() {
    return position;
  }

  /** The last record of this node's log that the holder of a bookmark has no need of. */
  public long reachedBy(Bookmark bookmark) {
    return identity.runs().translate(bookmark.at(identity.members().self()));
  }
}
