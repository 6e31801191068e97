package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps on the disk which attempts to retire a build are known to have failed. Their votes can come
 * back, from a member that was down and from an old disk, and must not be taken over then. Each is
 * written no later than whatever the node acknowledges next.
 */
final class FailedAttempts {
  private static final String NOTE = "failed votes";
  private static final int REMEMBERED = 4_096;

  private final Store store;
  private final List<Stake> votes = new ArrayList<>();

  FailedAttempts(Store store) {
    this.store = store;
    byte[] saved = store.shelf().note(NOTE);
    if (saved != null) {
      votes.addAll(Interests.read(new ByteReader(saved)).stakes());
    }
  }

  boolean has(Stake stake) {
    return votes.contains(stake.asVote());
  }

  void add(Stake stake) {
    if (!isPast(stake.build()) && !has(stake)) {
      votes.removeIf(vote -> isPast(vote.build()));
      votes.add(stake.asVote());
      if (votes.size() > REMEMBERED) {
        votes.remove(0);
      }
      ByteWriter out = new ByteWriter();
      new Interests(votes, List.of()).write(out);
      store.writeNote(NOTE, out.toByteArray());
    }
  }

  private boolean isPast(BuildId build) {
    return store.build(build.fingerprint()).id().epoch() > build.epoch();
  }
}
