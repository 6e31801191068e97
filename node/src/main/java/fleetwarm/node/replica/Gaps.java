package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Roster.Seat;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the last <em>gap</em>: the time up to which a use of any build may be lost. Nobody can tell
 * whether a member that is away is down, or cut off with some instances. So there is a gap whenever
 * a member is removed or its disk is replaced. Each member that sees this notes it on its own disk.
 * A disk that was not stopped cleanly leaves a gap too, as a snapshot of it would look the same.
 */
final class Gaps {
  private static final String NOTE = "gap";

  /** It is empty after a clean stop. Releases up to cd585b2e did not tell how they stopped. */
  private static final String RUNNING_NOTE = "running";

  private final Self self;
  private final Store store;
  private final Host host;
  private final InstantSource wallClock;

  /** By seat, the incarnation whose new disk it has noted last. */
  private final Map<Integer, Long> noted = new HashMap<>();

  /** As they were at this start, until a peer has shown that they lack one. */
  private @Nullable Runs runs;

  private long gapEpochMs;

  /** The {@link #removalMark} of the last roster that it has looked at. */
  private long removalMark;

  Gaps(Self self, Store store, Host host, InstantSource wallClock, boolean isRepeatedStart) {
    this.self = self;
    this.store = store;
    this.host = host;
    this.wallClock = wallClock;
    byte[] saved = store.shelf().note(NOTE);
    if (saved != null) {
      ByteReader in = new ByteReader(saved);
      gapEpochMs = in.unsigned();
      removalMark = in.unsigned();
    }
    runs = self.identity().runs();
    byte[] running = store.shelf().note(RUNNING_NOTE);
    if (self.wasFormed() && (running == null || running.length > 0)) {
      note("this node was not stopped cleanly, or its disk is a snapshot or of cd585b2e");
    } else if (isRepeatedStart) {
      note("this disk is from before a start on this machine");
    }
    store.writeNote(RUNNING_NOTE, new byte[] {1});
  }

  /** Has the next start on this disk leave no gap. */
  void noteCleanStop() {
    store.writeNote(RUNNING_NOTE, new byte[0]);
  }

  /** It is now for as long as this node recovers; 0 if there never was one. */
  long lastEpochMs() {
    advance();
    return hasAnotherDisk() ? wallClock.millis() : gapEpochMs;
  }

  /** Call it before anything that may confirm this node. */
  void advance() {
    if (self.standing() == Standing.FORMING) {
      return;
    }
    Members members = self.members();
    if (removalMark != removalMark(members.roster())) {
      removalMark = removalMark(members.roster());
      if (members.isGuest()) {
        write();
      } else {
        note("a member has been removed");
      }
    }
    if (members.seat() != null && hasAnotherDisk()) {
      noteDisk(members.seat(), self.register().own());
    }
    if (gapEpochMs > wallClock.millis()) { // The clock has been set back.
      gapEpochMs = wallClock.millis();
      write();
    }
  }

  /** A node recovers by calling its peers, whatever its release. */
  void hear(Seat seat, Greeting caller) {
    if (hasAnotherDisk(seat, caller.standing(), caller.incarnations().own())) {
      noteDisk(seat, caller.incarnations().own());
    }
    if (runs != null && runs.lackOneOf(caller.sightings())) {
      runs = null;
      note("this disk is from before a start that " + seat.name() + " has seen");
    }
  }

  /** Each removal raises it, and no addition changes it. It is 0 before the first removal. */
  private static long removalMark(Roster roster) {
    return roster.former().isEmpty()
        ? 0
        : (long) roster.generation() + Roster.MOST_MEMBERS - roster.size();
  }

  private boolean hasAnotherDisk() {
    Seat seat = self.members().seat();
    return seat != null && hasAnotherDisk(seat, self.standing(), self.register().own());
  }

  /** The process that was invited to a seat is in doubt too, though it replaces no disk. */
  private static boolean hasAnotherDisk(Seat seat, Standing standing, long incarnation) {
    return (standing == Standing.RECOVERING || standing == Standing.IN_DOUBT)
        && incarnation > Incarnations.firstIn(seat);
  }

  private void noteDisk(Seat seat, long incarnation) {
    if (incarnation != noted.getOrDefault(seat.index(), 0L)) {
      noted.put(seat.index(), incarnation);
      note(seat.name() + " has another disk");
    }
  }

  private void note(String cause) {
    host.log().accept(cause + ", so builds count as unused only from now on");
    gapEpochMs = wallClock.millis();
    write();
  }

  private void write() {
    store.writeNote(
        NOTE, new ByteWriter().unsigned(gapEpochMs).unsigned(removalMark).toByteArray());
  }
}
