package fleetwarm.node.replica;

import java.util.List;
import java.util.Objects;

/**
 * Gives a blank node its cluster. The first member proposes a random id. The others pledge to it,
 * durably, but only while every member says that it has no cluster. Once all have pledged, the
 * first member forms the cluster and the others follow. A blank node that finds a cluster to which
 * it did not pledge has lost its disk, and joins as one that lost data. One whose store was damaged
 * founds nothing until an operator accepts the loss, and so no other member can either.
 */
final class Formation {
  private static final int PROPOSER = 0;

  private final Self self;
  private final List<Peer> peers;
  private final Host host;
  private final boolean acceptLoss;
  private boolean needsOperator;
  private boolean hasExplained;

  Formation(Self self, List<Peer> peers, Host host, boolean acceptLoss) {
    this.self = self;
    this.peers = peers;
    this.host = host;
    this.acceptLoss = acceptLoss;
  }

  void advance() {
    if (takeFewerFounders()) {
      return;
    }
    List<Greeting> heard =
        peers.stream()
            .map(peer -> peer.greeting)
            .filter(Objects::nonNull)
            .filter(self::hasSameMembers)
            .toList();
    List<Long> clusters =
        heard.stream().map(Greeting::cluster).filter(id -> id != Identity.NONE).toList();
    boolean heardAll = heard.size() == peers.size();
    boolean mayFound = acceptLoss || !self.wasDamaged();
    if (!clusters.isEmpty()) {
      join(clusters, heardAll);
    } else if (self.members().generation() > 0 || self.members().count() % 2 == 0) {
      explainOnce(heardAll);
    } else if (mayFound && heardAll && isProposer()) {
      propose(heard);
    } else if (mayFound && heardAll) {
      pledge(heard.get(PROPOSER).pledge());
    }
    needsOperator = !mayFound && heardAll && clusters.size() < self.members().majority();
  }

  /**
   * Its {@code --peers} may name members who are yet to be added. If most of a shorter list say
   * that they founded a cluster with this node, it goes on as if it had been given that list. Once
   * a loss is accepted fewer will do, if all the others have said that they have nothing.
   */
  private boolean takeFewerFounders() {
    if (self.members().generation() > 0
        || peers.stream().allMatch(peer -> peer.foundersDigest == 0)) {
      return false;
    }
    long blanks = peers.stream().filter(peer -> peer.isBlank).count();
    for (Members fewer : self.members().shorterLists()) {
      long witnesses =
          peers.stream()
              .filter(
                  peer ->
                      peer.foundersDigest == fewer.digest()
                          && fewer.names().contains(peer.seat.name()))
              .count();
      if (witnesses >= fewer.majority()
          || (acceptLoss && witnesses > 0 && witnesses + blanks == peers.size())) {
        host.log().accept("the members are still " + String.join(",", fewer.names()));
        self.change(self.identity().among(fewer.roster()));
        return true;
      }
    }
    return false;
  }

  /** Whether its store was damaged, and all members have shown that no majority has one left. */
  boolean needsOperator() {
    return needsOperator && !self.identity().isFormed();
  }

  private void explainOnce(boolean heardAll) {
    if (heardAll && !hasExplained) {
      hasExplained = true;
      host.log()
          .accept(
              "no member has a cluster; to found one, stop any removed node, and restart all with the same 1, 3, 5 or 7 --peers");
    }
  }

  private void join(List<Long> clusters, boolean heardAll) {
    for (long cluster : clusters) {
      long votes = clusters.stream().filter(id -> id == cluster).count();
      // The proposer forms before anyone else. If it is blank now, its disk went back in time.
      if (!isProposer() && self.identity().pledges().contains(cluster)) {
        found(cluster);
        return;
      }
      if (votes >= self.members().majority()
          || (acceptLoss && heardAll && votes == clusters.size())) {
        host.log().accept("this disk is empty; recovering from the other nodes");
        self.change(self.identity().joining(cluster));
        return;
      }
    }
  }

  private void propose(List<Greeting> heard) {
    long proposal = self.identity().lastPledge();
    if (proposal == Identity.NONE) {
      pledge(host.newId());
    } else if (heard.stream().allMatch(greeting -> greeting.pledge() == proposal)) {
      found(proposal);
    }
  }

  private void pledge(long proposal) {
    if (proposal != Identity.NONE && proposal != self.identity().lastPledge()) {
      self.change(self.identity().pledging(proposal));
    }
  }

  private void found(long cluster) {
    self.change(self.identity().joining(cluster).withLostData(false));
  }

  private boolean isProposer() {
    return self.members().self() == PROPOSER;
  }
}
