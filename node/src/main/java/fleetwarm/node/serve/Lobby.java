package fleetwarm.node.serve;

import fleetwarm.protocol.Answer.Refused;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Holds the polls that wait for a view. A view can take as long as a disk or a majority does, while
 * followers give up and ask again, so it drops those that have hung up. Any thread may call it.
 */
final class Lobby {
  private final Set<Party> parties = new LinkedHashSet<>();

  /** Polls that wait for the same view. */
  final class Party {
    private List<Poll> polls = new ArrayList<>();

    void add(Poll poll) {
      synchronized (Lobby.this) {
        parties.add(this);
        polls.add(poll);
      }
    }

    boolean isEmpty() {
      synchronized (Lobby.this) {
        return polls.isEmpty();
      }
    }

    /** Gives those that are left, which the caller must answer. */
    List<Poll> leave() {
      synchronized (Lobby.this) {
        parties.remove(this);
        List<Poll> left = polls;
        polls = new ArrayList<>();
        return left;
      }
    }

    void refuse(Refused refusal) {
      leave().forEach(poll -> poll.reply().answer(refusal));
    }
  }

  void dropAbandoned() {
    List<Poll> gone = new ArrayList<>();
    synchronized (this) {
      for (Party party : parties) {
        party.polls.removeIf(poll -> poll.reply().isAbandoned() && gone.add(poll));
      }
    }
    gone.forEach(poll -> poll.reply().answer(Turn.ABANDONED));
  }
}
