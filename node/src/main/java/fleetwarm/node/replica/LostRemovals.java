package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Roster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Repeats the removals that were lost with most of the disks. Only the operator knows of them, and
 * tells a survivor by taking the names out of its {@code --peers} and giving it {@code
 * --accept-loss}. The survivor goes over to that list if all on it answer, most of them are empty,
 * and those left out are silent and too few to go on by themselves.
 */
final class LostRemovals {
  /** The last generation whose members were all in this node's {@code --peers}. */
  private static final String NOTE = "listed";

  /** A member that runs has answered by then. */
  private static final long SILENCE_MS = 5_000;

  private final Members given;
  private final Self self;
  private final List<Peer> peers;
  private final Host host;
  private final boolean acceptLoss;
  private final long listedGeneration;

  /** Those that have called with the same {@code --peers} and no cluster. */
  private final Set<String> blanks = new HashSet<>();

  private long dueMs;

  LostRemovals(
      Members given, Self self, List<Peer> peers, Store store, Host host, boolean acceptLoss) {
    this.given = given;
    this.self = self;
    this.peers = peers;
    this.host = host;
    this.acceptLoss = acceptLoss;
    dueMs = host.nowMs() + SILENCE_MS;
    byte[] saved = store.shelf().note(NOTE);
    listedGeneration = saved == null ? 0 : new ByteReader(saved).unsigned();
    Members stored = self.members();
    if (stored.generation() > listedGeneration && given.names().containsAll(stored.names())) {
      store.writeNote(NOTE, new ByteWriter().unsigned(stored.generation()).toByteArray());
    }
  }

  void hear(Greeting caller) {
    if (caller.cluster() == Identity.NONE && caller.membersDigest() == given.digest()) {
      blanks.add(given.nameAt(caller.member()));
    }
  }

  void tick() {
    if (!acceptLoss || !isWaitingSurvivor() || !areTheOthersGone()) {
      dueMs = host.nowMs() + SILENCE_MS;
    } else if (host.nowMs() >= dueMs && areMostListedEmpty()) {
      host.log().accept("no surviving disk has the members of --peers; accepting that list");
      self.adopt(self.identity().cluster(), rosterOfTheListed());
    }
  }

  private boolean isWaitingSurvivor() {
    return self.isSettled() && !self.members().isGuest() && self.mayServeUnconfirmed();
  }

  /** A list that never had a member may only lag behind its addition. */
  private boolean areTheOthersGone() {
    List<Peer> others =
        peers.stream().filter(peer -> !given.names().contains(peer.seat.name())).toList();
    return !others.isEmpty()
        && given.count() >= Roster.FEWEST_TO_CHANGE
        && others.size() < self.members().majority()
        && others.stream()
            .allMatch(peer -> peer.seat.since() <= listedGeneration && peer.greeting == null);
  }

  private boolean areMostListedEmpty() {
    Set<String> empty = new HashSet<>(blanks);
    Set<String> present = new HashSet<>(blanks);
    present.add(given.selfName());
    for (Peer peer : peers) {
      if (peer.isInTouch() && peer.greeting != null) {
        present.add(peer.seat.name());
        if (peer.greeting.standing().hasLostData()) {
          empty.add(peer.seat.name());
        }
      }
    }
    return present.containsAll(given.names()) && empty.size() >= given.fewestCopies();
  }

  /** Every survivor comes to the same one. */
  private Roster rosterOfTheListed() {
    Roster roster = self.members().roster();
    List<String> before = roster.names();
    for (String name : before) {
      roster = given.names().contains(name) ? roster : roster.without(name);
    }
    for (String name : given.names()) {
      roster = before.contains(name) ? roster : roster.with(name, /* run= */ 0);
    }
    return roster;
  }
}
