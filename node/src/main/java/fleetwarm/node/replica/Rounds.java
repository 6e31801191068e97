package fleetwarm.node.replica;

import fleetwarm.node.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs the pullers, hands out tickets, and finds the rounds that have honoured one. */
final class Rounds {
  private final List<Peer> peers = new ArrayList<>();
  private final List<Puller> pullers = new ArrayList<>();
  private final Runnable onRoundEnd;
  private final Register register;
  private long lastTicket;

  Rounds(Self self, Store store, Origins origins, Host host, Runnable onRoundEnd) {
    this.onRoundEnd = onRoundEnd;
    register = self.register();
    for (int member = 0; member < self.members().count(); member++) {
      if (member != self.members().self()) {
        Peer peer = new Peer(member, store);
        peers.add(peer);
        pullers.add(new Puller(peer, self, store, origins, host, this));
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

  /**
   * Each peer's last round, if it began after the ticket was drawn and is not from a process that
   * has been replaced. A node without a cluster knows no incarnations, and has nothing to outdate.
   */
  Stream<Round> since(long ticket) {
    return peers.stream()
        .flatMap(peer -> Stream.ofNullable(peer.lastRound))
        .filter(round -> round.ticket() >= ticket)
        .filter(
            round ->
                round.standing() == Standing.FORMING || !register.isOutdated(round.greeting()));
  }

  /** The last words of the peers that are answering. */
  Stream<Greeting> inTouch() {
    return peers.stream().filter(Peer::isInTouch).flatMap(peer -> Stream.ofNullable(peer.greeting));
  }

  void tick() {
    pullers.forEach(Puller::tick);
  }

  void onRoundEnd() {
    onRoundEnd.run();
  }
}
