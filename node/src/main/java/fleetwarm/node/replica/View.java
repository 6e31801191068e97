package fleetwarm.node.replica;

import fleetwarm.node.replica.Origins.Origin;
import fleetwarm.node.store.BuildId;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Hash;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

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
  private final Set<Hash> lagging;

  View(
      Identity identity,
      Origins origins,
      Bookmark bookmark,
      long end,
      boolean isComplete,
      Set<Hash> lagging) {
    this.lagging = lagging;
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

  /** Whether entries of the build were still being pulled, so that it does not speak for those. */
  public boolean lags(Hash build) {
    return lagging.contains(build);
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

  /** What a follower of the build has yet to be sent of this node's log. */
  public Need needOf(Bookmark bookmark, BuildId build) {
    long after = reachedBy(bookmark);
    NavigableSet<Long> gaps = new TreeSet<>();
    for (Origin origin : origins.between(build, after, end)) {
      if (bookmark.at(origin.member()).covers(origin.position())) {
        gaps.add(origin.record());
      }
    }
    return new Need(after, gaps);
  }

  /** The last record up to which a follower has been sent all of this node's log. */
  public long reachedBy(Bookmark bookmark) {
    return identity.runs().translate(bookmark.at(identity.members().self()));
  }

  /** How much this node has pulled for the records that a need leaves out. */
  public long bytesOfGaps(BuildId build, Need need) {
    return origins.between(build, need.after(), end).stream()
        .filter(origin -> need.gaps().contains(origin.record()))
        .mapToLong(Origin::bytes)
        .sum();
  }

  /** How much of the build this node has pulled after a record. */
  public long pulledBytes(BuildId build, long after) {
    return origins.between(build, after, end).stream().mapToLong(Origin::bytes).sum();
  }
}
