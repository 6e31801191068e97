package fleetwarm.node.replica;

import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Roster.Seat;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps this node's identity on its disk, and tells peers only the part that is durable. */
final class Self {
  private static final String NOTE = "identity";

  /** Where the store was when it was last trusted; empty while it is in doubt. */
  private static final String PLACE_NOTE = "place";

  /** Says that there was a store before this one, also once that has been deleted. */
  private static final String DAMAGE_NOTE = "damage";

  /** Long enough for peers to drop their connections, and to look the member's name up again. */
  private static final long STAND_ASIDE_MS = 3_000;

  private final Store store;
  private final Host host;

  private final Runnable onOtherMembers;
  private final Register register;
  private final Stakes stakes;
  private final boolean wasFormed;
  private final boolean wasDamaged;
  private Identity identity;
  private Identity durable;
  private boolean started;
  private boolean inDoubt;
  private boolean isChanging;
  private Standing reached = Standing.CATCHING_UP;
  private long silentUntilMs;

  Self(Members members, Store store, Host host, Runnable onOtherMembers) {
    this.onOtherMembers = onOtherMembers;
    this.store = store;
    this.host = host;

    silentUntilMs = host.nowMs();
    long run = host.newId();
    byte[] saved = store.shelf().note(NOTE);
    identity = saved == null ? Identity.blank(members, run) : resume(saved, members, run, store);
    durable = identity;
    wasFormed = identity.isFormed();
    wasDamaged = store.replacesDamaged() || store.shelf().note(DAMAGE_NOTE) != null;
    if (wasDamaged && !wasFormed) {
      store.writeNote(DAMAGE_NOTE, new byte[] {1});
    }
    if (!Set.copyOf(members.names()).equals(Set.copyOf(members().names()))) {
      host.log()
          .accept(
              ("--peers differs from the data folder's members, " + members().names())
                  + ", which only 'fleetwarm members' changes");
    }
    register = new Register(members(), wasFormed, store, host.random());
    stakes = new Stakes(store, identity.runs());
    byte[] place = store.shelf().note(PLACE_NOTE);
    inDoubt = wasFormed && place != null && !Arrays.equals(place, place());
    if (inDoubt) {
      host.log()
          .accept("this data folder is a copy, or was in doubt; recovering from the other nodes");
    } else {
      store.writeNote(PLACE_NOTE, place());
    }
    change(identity);
  }

  private static Identity resume(byte[] saved, Members members, long run, Store store) {
    Identity old = Identity.decode(saved);
    if (old.members().equals(members) || (old.isFormed() && mayBeMeant(old.members(), members))) {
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

  /** {@code --peers} may lag behind a change of members, or be ahead of any number of them. */
  private static boolean mayBeMeant(Members stored, Members given) {
    return stored.selfName().equals(given.selfName())
        && (!stored.areFounders()
            || Math.min(stored.count(), given.count()) >= Roster.FEWEST_TO_CHANGE);
  }

  Identity identity() {
    return identity;
  }

  /** They change at one instant, once that is durable. No receipt or word is of two rosters. */
  Members members() {
    return durable.members();
  }

  /** Whether a later roster is on its way to the disk. */
  boolean isMovingOn() {
    return identity.members().digest() != durable.members().digest();
  }

  /** Goes on to a later roster of its cluster. A node without one takes any cluster's. */
  void adopt(long cluster, @Nullable Roster roster) {
    if (roster != null
        && roster.generation() > identity.members().generation()
        && cluster != Identity.NONE
        && (cluster == identity.cluster() || !identity.isFormed())) {
      host.log().accept("the members are now " + String.join(",", roster.names()));
      Identity next = identity.among(roster);
      if (!Objects.equals(next.members().seat(), identity.members().seat())) {
        beInDoubt();
      }
      change(next);
    }
  }

  /** Becomes a guest of that cluster, if it has none and is the process that is meant. */
  void acceptInvitation(long cluster, Roster roster, long run) {
    if (!identity.isFormed()
        && run == identity.runs().current()
        && roster.seatOf(members().selfName()) == null) {
      host.log().accept("copying the entries of " + String.join(",", roster.names()));
      change(identity.among(roster).joining(cluster));
    }
  }

  Register register() {
    return register;
  }

  Stakes stakes() {
    return stakes;
  }

  /** Whether it had a cluster before this start. */
  boolean wasFormed() {
    return wasFormed;
  }

  /** Whether its folder had a store before, so that being blank is no sign of a new cluster. */
  boolean wasDamaged() {
    return wasDamaged;
  }

  /** Whether this run is on the disk. */
  boolean hasStarted() {
    return started;
  }

  /** Whether it gives its peers no answer. */
  boolean isSilent() {
    return !started || host.nowMs() < silentUntilMs;
  }

  /** Whether no change of identity or standing is waiting for the disk. */
  boolean isSettled() {
    return started && durable.equals(identity) && !isChanging;
  }

  /** A loss counts at once, and a recovery when it is durable. */
  Standing standing() {
    if (!durable.isFormed()) {
      return Standing.FORMING;
    }
    if (identity.lostData() || durable.lostData()) {
      return Standing.RECOVERING;
    }
    return inDoubt ? Standing.IN_DOUBT : reached;
  }

  /**
   * How many confirmed peers can confirm it. The process that was invited to a seat cannot have
   * forgotten anything that it did there, so a majority of the members before it will do.
   */
  int witnessesNeeded() {
    Seat seat = members().seat();
    boolean isNew =
        seat != null
            && seat.equals(members().roster().newcomer())
            && register.own() == Incarnations.firstIn(seat);
    return (members().count() - (isNew ? 1 : 0)) / 2 + 1;
  }

  /** A cluster that has only just formed waits for all its members. */
  boolean mayServeUnconfirmed() {
    return wasFormed && standing() == Standing.CATCHING_UP;
  }

  void serveUnconfirmed() {
    reach(Standing.UNCONFIRMED);
  }

  /** Notes that any loss is made good, whether it was noticed or not. */
  void confirm() {
    store.writeNote(PLACE_NOTE, place());
    change(identity.withLostData(false).withRuns(identity.runs().verified()));
    reach(Standing.READY);
  }

  /** What has been pulled must be on the disk first. */
  private void reach(Standing next) {
    long incarnation = register.own();
    isChanging = true;
    store.whenDurable(
        () -> {
          isChanging = false;
          if (register.own() == incarnation && !identity.lostData()) {
            inDoubt = false;
            reached = next;
          }
        });
  }

  private byte[] place() {
    return new ByteWriter().unsigned(store.placeId()).toByteArray();
  }

  void change(Identity next) {
    identity = next;
    store.writeNote(NOTE, next.encode());
    if (!next.members().areFounders()) {
      store.requireRosters();
    }
    store.whenDurable(() -> onDurable(next));
  }

  private void onDurable(Identity next) {
    Members before = members();
    durable = next;
    started = true;
    if (!Objects.equals(members().seat(), before.seat())) {
      register.move(members(), next.runs().current());
      beInDoubt(); // A confirmation may have been on its way to the disk.
    }
    if (members().digest() != before.digest()) {
      onOtherMembers.run();
    }
  }

  Greeting greeting(List<Position> sightings) {
    return new Greeting(
        members().digest(),
        members().self(),
        durable.cluster(),
        durable.lastPledge(),
        standing(),
        register.durable(),
        sightings,
        stakes.told(),
        members().generation() == 0 ? null : members().roster());
  }

  boolean hasSameMembers(Greeting peer) {
    return peer.membersDigest() == members().digest();
  }

  boolean isSameCluster(Greeting peer) {
    return durable.isFormed() && peer.cluster() == durable.cluster() && hasSameMembers(peer);
  }

  /** Holds what a peer knows of this member against this process and its disk. */
  void compareWith(Greeting peer) {
    boolean isOutbid = register.isOutbid(peer);
    if (isOutbid && register.isKnown()) {
      host.log().accept("another process has answered under this member's name; stop one of them");
      silentUntilMs = host.nowMs() + STAND_ASIDE_MS;
    }
    // Before the next incarnation, which would hide the reason.
    if (isOutbid || (looksUnconfirmed() && register.showsAGap(peer))) {
      doubt();
    }
    register.learnFrom(peer);
    if (!identity.lostData() && identity.runs().areBehind(peer.sightings())) {
      host.log()
          .accept(
              "this disk is behind what "
                  + members().nameAt(peer.member())
                  + " saw of it; recovering from a majority of the other nodes");
      reached = Standing.CATCHING_UP;
      change(identity.withLostData(true));
    }
  }

  /** A gap from before a confirmation has been made good. */
  private boolean looksUnconfirmed() {
    return !isChanging && standing().looksWhole() && standing() != Standing.READY;
  }

  private void doubt() {
    if (!inDoubt && !identity.lostData()) {
      host.log()
          .accept("this member has run on another disk since; recovering from the other nodes");
    }
    beInDoubt();
  }

  private void beInDoubt() {
    inDoubt = true;
    reached = Standing.CATCHING_UP;
    store.writeNote(PLACE_NOTE, new byte[0]);
  }
}
