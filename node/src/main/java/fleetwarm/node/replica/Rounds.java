package fleetwarm.node.replica;

import fleetwarm.node.store.Store;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Roster.Seat;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the pullers, hands out tickets, and finds the rounds that have honoured one. */
final class Rounds {
  private final List<Peer> peers = new ArrayList<>();
  private final Map<Seat, Puller> pullers = new LinkedHashMap<>();
  private final Self self;
  private final Network network;
  private final Function<Seat, Puller> newPuller;
  private final Runnable onProgress;
  private final Register register;
  private final Rehearsals rehearsals;
  private long lastTicket;

  Rounds(Self self, Store store, Origins origins, Host host, Runnable onProgress) {
    this.self = self;
    this.onProgress = onProgress;
    network = host.network();
    register = self.register();
    newPuller = seat -> new Puller(new Peer(seat, store), self, store, origins, host, this);
    rehearsals = new Rehearsals(host, newPuller);
    followMembers();
  }

  /** Has a puller for each other member, and for nobody else. */
  void followMembers() {
    Members members = self.members();
    List<Seat> others = new ArrayList<>(members.roster().seats());
    others.remove(members.seat());
    for (Seat seat : pullers.keySet()) {
      if (!others.contains(seat)) {
        network.hangUp(seat);
      }
    }
    pullers.keySet().retainAll(others);
    peers.clear();
    others.forEach(seat -> peers.add(pullers.computeIfAbsent(seat, newPuller).peer));
    peers.forEach(rehearsals::handOver);
  }

  /** The others in a roster that may come next. It reads the newcomer's log for a while. */
  List<Peer> peersAmong(Roster next) {
    List<Peer> among = new ArrayList<>(peers);
    among.removeIf(peer -> !next.seats().contains(peer.seat));
    Seat newcomer = next.newcomer();
    if (newcomer != null && !newcomer.name().equals(self.members().selfName())) {
      among.add(rehearsals.with(newcomer.name()));
    }
    return among;
  }

  /** The other members in the order of their seats. The list changes with them. */
  List<Peer> peers() {
    return peers;
  }

  @Nullable Peer peerAt(int member) {
    for (Peer peer : peers) {
      if (peer.member == member) {
        return peer;
      }
    }
    return null;
  }

  /** Asks for a new round from every peer, from the next {@link #tick} on. */
  long drawTicket() {
    return ++lastTicket;
  }

  long lastTicket() {
    return lastTicket;
  }

  /**
   * Each peer's last round, if it began after the ticket was drawn, ended in this generation and is
   * not from a process that has been replaced. A node without a cluster knows no incarnations, and
   * has nothing to outdate.
   */
  Stream<Round> since(long ticket) {
    return since(ticket, peer -> peer.lastRound);
  }

  /** The same for rounds that need have brought only a part. */
  Stream<Round> since(long ticket, Function<Peer, @Nullable Round> roundOf) {
    return peers.stream()
        .flatMap(peer -> Stream.ofNullable(roundOf.apply(peer)))
        .filter(round -> round.ticket() >= ticket && self.hasSameMembers(round.greeting()))
        .filter(
            round ->
                round.standing() == Standing.FORMING || !register.isOutdated(round.greeting()));
  }

  /** The last words of the peers that are answering. */
  Stream<Greeting> inTouch() {
    return peers.stream()
        .filter(Peer::isInTouch)
        .flatMap(peer -> Stream.ofNullable(peer.greeting))
        .filter(self::hasSameMembers);
  }

  /** Whether this node and all its peers are in touch and confirmed. */
  boolean areAllReady() {
    return self.standing() == Standing.READY
        && inTouch().filter(word -> word.standing() == Standing.READY).count() == peers.size();
  }

  /** Whether no puller has just begun to copy entries of the build. */
  boolean isLeftAlone(Hash build) {
    return pullers.values().stream().noneMatch(puller -> puller.hasJustTaken(build));
  }

  /** The names of the entries that pullers are copying. */
  Set<Hash> underWay() {
    Set<Hash> names = new HashSet<>();
    pullers
        .values()
        .forEach(puller -> puller.copying().forEach(wanted -> names.add(wanted.name())));
    return names;
  }

  void tick() {
    pullers.values().forEach(Puller::tick);
    rehearsals.tick();
  }

  void onProgress() {
    onProgress.run();
  }
}
