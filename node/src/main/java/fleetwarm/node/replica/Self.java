package fleetwarm.node.replica;

import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Store;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Keeps this node's identity on its disk, and tells peers only the part that is durable. */
final class Self {
  private static final String NOTE = "identity";
  private static final String PLACE_NOTE = "place";

  private final Store store;
  private final Consumer<String> log;
  private final long membersDigest;
  private Identity identity;
  private Identity durable;
  private boolean started;
  private boolean caughtUp;
  private boolean isCopy;

  Self(Members members, long run, Store store, Consumer<String> log) {
    this.store = store;
    this.log = log;
    membersDigest = members.digest();
    byte[] saved = store.shelf().note(NOTE);
    identity = saved == null ? Identity.blank(members, run) : resume(saved, members, run, store);
    durable = identity;
    byte[] place = store.shelf().note(PLACE_NOTE);
    isCopy = identity.isFormed() && place != null && !Arrays.equals(place, place());
    if (isCopy) {
      log.accept("this data folder is a copy and may be old; recovering from the other nodes");
    } else {
      store.writeNote(PLACE_NOTE, place());
    }
    change(identity);
  }

  private static Identity resume(byte[] saved, Members members, long run, Store store) {
    Identity old = Identity.decode(saved);
    if (old.members().equals(members)) {
      return old.withRuns(old.runs().next(store.logEnd(), run));
    }
    if (!old.isFormed()) {
      return Identity.blank(members, run);
    }
    throw new IllegalArgumentException(
        "the data folder belongs to member "
            + old.members().selfName()
            + " of "
            + old.members().names()
            + "; start it with those addresses, or use an empty folder");
  }

  Identity identity() {
    return identity;
  }

  Members members() {
    return identity.members();
  }

  /** Whether this run is on the disk. Until then the node keeps silent. */
  boolean hasStarted() {
    return started;
  }

  /** Whether no change of identity is on its way to the disk. */
  boolean isSettled() {
    return started && durable.equals(identity);
  }

  /** A loss counts at once, and a recovery when it is durable. */
  Standing standing() {
    if (!durable.isFormed()) {
      return Standing.FORMING;
    }
    if (identity.lostData() || durable.lostData() || isCopy) {
      return Standing.RECOVERING;
    }
    return caughtUp ? Standing.READY : Standing.CATCHING_UP;
  }

  /** Whether the store's files are a copy, such as a backup, and not yet known to be up to date. */
  boolean isCopy() {
    return isCopy;
  }

  void adoptCopy() {
    store.writeNote(PLACE_NOTE, place());
    store.whenDurable(() -> isCopy = false);
  }

  private byte[] place() {
    return new ByteWriter().unsigned(store.placeId()).toByteArray();
  }

  void markCaughtUp() {
    caughtUp = true;
  }

  void change(Identity next) {
    identity = next;
    store.writeNote(NOTE, next.encode());
    store.whenDurable(
        () -> {
          durable = next;
          started = true;
        });
  }

  Greeting greeting(List<Position> sightings) {
    return new Greeting(
        membersDigest,
        members().self(),
        durable.cluster(),
        durable.lastPledge(),
        standing(),
        sightings);
  }

  boolean hasSameMembers(Greeting peer) {
    return peer.membersDigest() == membersDigest && peer.member() < members().count();
  }

  boolean isSameCluster(Greeting peer) {
    return durable.isFormed() && peer.cluster() == durable.cluster() && hasSameMembers(peer);
  }

  /** Holds what a peer saw of this node against the disk. */
  void compareWith(Greeting peer) {
    if (!identity.lostData() && identity.runs().areBehind(peer.sightings())) {
      log.accept(
          "this disk is behind what "
              + members().names().get(peer.member())
              + " saw of it; recovering from a majority of the other nodes");
      change(identity.withLostData(true));
    }
  }
}
