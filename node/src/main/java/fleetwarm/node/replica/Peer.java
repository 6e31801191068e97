package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Lists;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Roster.Seat;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What this node knows of another member. Rounds are dated by tickets: whoever needs rounds that
 * begin from now on draws a ticket, and a round carries the last ticket drawn before it began.
 */
final class Peer {
  static final long NEVER = Long.MIN_VALUE;

  final Seat seat;
  final int member;
  final Backlog backlog;

  /** Its last word, or null if it did not answer the last call. */
  @Nullable Greeting greeting;

  /** The digest of its members, if its last reply was from a founder of a cluster; else 0. */
  long foundersDigest;

  /** Whether it has last said that it knows no cluster, whatever its list of members. */
  boolean isBlank;

  /** Whether the present call has gone unanswered for longer than its link explains. */
  boolean isLate;

  /** How long its last two replies took to begin, at least. One alone may have met an outage. */
  long roundTripMs;

  private long lastRoundTripMs = Long.MAX_VALUE;

  @Nullable Round lastRound;

  long drainedAtMs = NEVER;

  private final Store store;
  private List<Position> sightings;

  Peer(Seat seat, Store store) {
    this.seat = seat;
    member = seat.index();
    this.store = store;
    backlog = new Backlog(store);
    byte[] saved = store.shelf().note(note());
    sightings = saved == null ? List.of() : Lists.read(new ByteReader(saved), Position::read);
  }

  /** The last pull that has read all names in its log, though their entries may be lacking. */
  @Nullable Round lastListing() {
    Round listing = backlog.listing();
    return listing != null ? listing : lastRound;
  }

  /** The last pull that has brought all that it had of one build. */
  @Nullable Round lastRoundFor(Hash build) {
    Round round = backlog.roundFor(build);
    return round != null ? round : lastRound;
  }

  /** See {@link Rehearsals}. */
  boolean isGuest() {
    return member == Members.NO_SEAT;
  }

  boolean isInTouch() {
    return greeting != null && !isLate;
  }

  /** How far this node has read in each of the peer's runs, oldest first. */
  List<Position> sightings() {
    return sightings;
  }

  /** This node has stored everything in the peer's log up to here. */
  Position cursor() {
    return sightings.isEmpty() ? Position.START : sightings.get(sightings.size() - 1);
  }

  /** The entries up to the position must be in the store, so that they reach the disk first. */
  void advance(Position position) {
    if (position.equals(cursor())) {
      return;
    }
    List<Position> next = new ArrayList<>(sightings);
    next.removeIf(sighting -> sighting.run() == position.run());
    next.add(position);
    sightings = Lists.last(next, 2 * Runs.REMEMBERED);
    ByteWriter out = new ByteWriter();
    Lists.write(out, sightings, Position::write);
    store.writeNote(note(), out.toByteArray());
  }

  private String note() {
    return "peer " + member;
  }

  void noteRoundTrip(long ms) {
    roundTripMs = Math.min(ms, lastRoundTripMs);
    lastRoundTripMs = ms;
  }
}
