package fleetwarm.node.replica;

import fleetwarm.node.store.BuildId;
import fleetwarm.protocol.Answer;

/** The durable part of this node's log at one instant. Any thread may use it. */
public final class View {
  /** What a poll gets from a view that is not complete. */
  public static final Answer.Refused UNSURE =
      new Answer.Refused(
          Answer.Reason.NOT_READY, "the nodes that are up cannot rule out an old disk");

  private final Identity identity;
  private final Origins origins;
  private final byte[] position;
  private final long end;
  private final boolean isComplete;

  View(Identity identity, Origins origins, Bookmark bookmark, long end, boolean isComplete) {
    this.identity = identity;
    this.origins = origins;
    this.position = bookmark.encode();
    this.end = end;
    this.isComplete = isComplete;
  }

  /** Whether it is sure to hold every entry that was saved before it was asked for. */
  public boolean isComplete() {
    return isComplete;
  }

  /** The answer to a fetch that found this. Only a complete view can say that there is no more. */
  public Answer vouchFor(Answer.Found found) {
    if (isComplete) {
      return found;
    }
    return found.entries().isEmpty()
        ? new Answer.Refused(
            Answer.Reason.NOT_READY,
            "the nodes that are up have no such entry, but cannot rule out an old disk")
        : new Answer.Found(found.entries(), found.chunks(), true);
  }

  /** The number of the last record. */
  public long end() {
    return end;
  }

  /** The encoded bookmark of a follower that has been sent all of this view. Do not change it. */
  public byte[] position() {
    return position;
  }

  /** The last record up to which a follower of the build has no need of this node's log. */
  public long reachedBy(Bookmark bookmark, BuildId build) {
    long own = identity.runs().translate(bookmark.at(identity.members().self()));
    return Math.max(own, Math.min(end, origins.extend(own, build, bookmark)));
  }
}
