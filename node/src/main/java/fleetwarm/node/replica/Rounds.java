package fleetwarm.node.replica;

import fleetwarm.node.store.Store;
import java.util.ArrayList;
import java.util.List;

/** Runs the pullers, hands out tickets, and counts the rounds that have honoured one. */
final class Rounds {
  private final List<Peer> peers = new ArrayList<>();
  private final List<Puller> pullers = new ArrayList<>();
  private final Runnable onRoundEnd;
  private long lastTicket;

  Rounds(Self self, Store store, Host host, Runnable onRoundEnd) {
    this.onRoundEnd = onRoundEnd;
    for (int member = 0; member < self.members().count(); member++) {
      if (member != self.members().self()) {
        Peer peer = new Peer(member, store);
        peers.add(peer);
        pullers.add(new Puller(peer, self, store, host, this));
      }
    }
  }

  List<Peer> peers() {
    return peers;
  }

  List<Position> sightingsOf(int member) {
    for (Peer peer : peers) {
      if (peer.member == member) {
        return peer.sightings();
      }
    }
    return List.of();
  }

  /** Asks for a new round from every peer, from the next {@link #tick} on. */
  long drawTicket() {
    return ++lastTicket;
  }

  long lastTicket() {
    return lastTicket;
  }

  /** How many peers that have their data gave all of it in a round begun after the ticket. */
  long witnesses(long ticket) {
    return peers.stream().filter(peer -> peer.witnessed >= ticket).count();
  }

  /** How many of those were ready. One that is still catching up may be on an old disk. */
  long readyWitnesses(long ticket) {
    return peers.stream().filter(peer -> peer.vouched >= ticket).count();
  }

  boolean allTried(long ticket) {
    return peers.stream().allMatch(peer -> peer.tried >= ticket);
  }

  boolean allDrained(long ticket) {
    return peers.stream().allMatch(peer -> peer.drained >= ticket);
  }

  void tick() {
    pullers.forEach(Puller::tick);
  }

  void onRoundEnd() {
    onRoundEnd.run();
  }
}
