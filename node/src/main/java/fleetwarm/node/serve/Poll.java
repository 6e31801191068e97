package fleetwarm.node.serve;

import fleetwarm.node.replica.Bookmark;
import fleetwarm.protocol.Request.Follow;

/** A follower's request, which may be held until {@code deadlineMs} while there is nothing new. */
record Poll(Follow follow, Bookmark bookmark, long deadlineMs, Call call) {
  /** Whether the follower has yet to finish a pack. */
  boolean isBoot() {
    return follow.cursor().position().length == 0;
  }

  long chain() {
    return follow.cursor().chain();
  }
}
