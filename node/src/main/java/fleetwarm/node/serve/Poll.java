package fleetwarm.node.serve;

import fleetwarm.node.replica.Bookmark;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Request.Follow;
import fleetwarm.protocol.Variants;
import java.util.List;

/**
 * A follower's request, which may be held until {@code deadlineMs} while there is nothing new.
 *
 * @param isPartial whether its answer may lack saved entries, as only a pack may
 */
record Poll(Follow follow, Bookmark bookmark, long deadlineMs, Reply reply, boolean isPartial) {
  /**
   * What every answer tells a follower of the others. Publishers divide their work by the size that
   * they are told, so they count only each other. Readers only space their polls by it.
   */
  record Crowd(int reportOneIn, int all, int publishers) {}

  Poll(Follow follow, Bookmark bookmark, long deadlineMs, Reply reply) {
    this(follow, bookmark, deadlineMs, reply, false);
  }

  Poll partial() {
    return new Poll(follow, bookmark, deadlineMs, reply, true);
  }

  Poll until(long earlierMs) {
    return new Poll(follow, bookmark, earlierMs, reply, isPartial);
  }

  /** Whether the follower has yet to finish a pack. */
  boolean isBoot() {
    return follow.cursor().position().length == 0;
  }

  /** Whether it is the second request of a follower that is reading a pack. */
  boolean isBesideAPack() {
    return follow.cursor().looksBack();
  }

  long chain() {
    return follow.cursor().chain();
  }

  Variants had() {
    return follow.cursor().had();
  }

  void heartbeat() {
    if (Heartbeat.mostFor(follow) > 0) {
      reply.heartbeat();
    }
  }

  void sendNothing(byte[] position, Crowd crowd) {
    reply.answer(head(position, crowd, List.of()));
  }

  /**
   * Sends up to {@code limit} segments that the follower lacks, and a position only if that is all.
   * Returns false if there is neither to send, or the edition is gone.
   */
  boolean send(Edition edition, Edition.State state, int limit, Crowd crowd) {
    int first = edition.read(chain(), state);
    int end = first + Math.min(limit, state.segments() - first);
    if (first == end) {
      if (state.isWhole()) {
        sendNothing(state.position(), crowd);
      }
      return state.isWhole();
    }
    Stretch stretch = edition.hold(first, end);
    if (stretch != null) {
      byte[] position = end == state.segments() ? state.position() : Cursor.START.position();
      reply.sendOf(edition.build, head(position, crowd, stretch.nonces()), stretch);
    }
    return stretch != null;
  }

  private Answer.Segments head(byte[] position, Crowd crowd, List<byte[]> nonces) {
    int size = reply.isReader() ? crowd.all() : crowd.publishers();
    return new Answer.Segments(position, crowd.reportOneIn(), Math.max(1, size), nonces, isPartial);
  }
}
