package fleetwarm.node.replica;

import fleetwarm.node.store.Store;
import fleetwarm.protocol.Hash;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the pullers, hands out tickets, and finds the rounds that have honoured one. */
final class Rounds {
  private final List<Peer> peers = new ArrayList<>();
  private final List<Puller> pullers = new ArrayList<>();
  private final Runnable onProgress;
  private final Register register;
  private long lastTicket;

  Rounds(Self self, Store store, Origins origins, Host host, Runnable onProgress) {
    this.onProgress = onProgress;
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
    return since(ticket, peer -> peer.lastRound);
  }

  /** The same for rounds that need have brought only a part. */
  Stream<Round> since(long ticket, Function<Peer, @Nullable Round> roundOf) {
    return peers.stream()
        .flatMap(peer -> Stream.ofNullable(roundOf.apply(peer)))
        .filter(round -> round.ticket() >= ticket)
        .filter(
            round ->
                round.standing() == Standing.FORMING || !register.isOutdated(round.greeting()));
  }

  /** The last words of the peers that are answering. */
  Stream<Greeting> inTouch() {
    return peers.stream().filter(Peer::isInTouch).flatMap(peer -> Stream.ofNullable(peer.greeting));
  }

  /** Whether no puller is copying entries of the build. */
  boolean isLeftAlone(Hash build) {
    return pullers.stream().noneMatch(puller -> build.equals(puller.copying()));
  }

  void tick() {
    pullers.forEach(Puller::tick);
  }

  void onProgress() {
    onProgress.run();
  }
}
