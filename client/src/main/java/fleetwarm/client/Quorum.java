package fleetwarm.client;

import fleetwarm.protocol.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Counts acknowledgements until distinct members of one cluster, in one epoch, are a majority. */
public final class Quorum {
  private record Vote(Member member, long epoch) {}

  private final List<Vote> votes = new ArrayList<>();

  /** Returns whether this acknowledgement is one of a majority. */
  public boolean add(Member member, long epoch) {
    votes.add(new Vote(member, epoch));
    Set<Integer> members = new HashSet<>();
    for (Vote vote : votes) {
      if (vote.epoch == epoch
          && vote.member.cluster() == member.cluster()
          && vote.member.clusterSize() == member.clusterSize()) {
        members.add(vote.member.index());
      }
    }
    return members.size() >= member.majority();
  }
}
