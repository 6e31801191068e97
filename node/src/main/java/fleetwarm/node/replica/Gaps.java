package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.replica.Shifts.Shift;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Roster.Seat;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds <em>gaps</em>: times up to which a use of any build may be lost. Peers cannot tell a member
 * that is down from one that is cut off with some instances. So there is a gap whenever a member's
 * disk is replaced or removed, unless its last {@linkplain Shift shift} is over.
 */
final class Gaps {
  private static final String NOTE = "shifts";

  /** A removed member that still runs has ended its shift by then. */
  private static final long PARTING_MS = 5_000;

  private final Self self;
  private final Store store;
  private final Host host;
  private final InstantSource wallClock;

  /** The seats that were removed in the midst of a shift, and when. */
  private final Map<Seat, Long> parting = new HashMap<>();

  private Members members;
  private int lastSeat;
  private Shifts shifts = Shifts.NONE;

  /** The last gap, but no later than when this node heard of it. */
  private long gapEpochMs;

  /** Whether this disk stands in for another, whose last shift it has yet to look at. */
  private boolean isHeir;

  Gaps(Self self, Store store, Host host, InstantSource wallClock) {
    this.self = self;
    this.store = store;
    this.host = host;
    this.wallClock = wallClock;
    members = self.members();
    lastSeat = self.identity().isFormed() ? members.self() : Members.NO_SEAT;
    byte[] saved = store.shelf().note(NOTE);
    if (saved != null) {
      ByteReader in = new ByteReader(saved);
      shifts = Shifts.read(in);
      gapEpochMs = in.unsigned();
      isHeir = in.u8() != 0;
    }
  }

  Shifts shifts() {
    return shifts;
  }

  /** It is now for as long as it is open whether there is a new one; 0 if there never was one. */
  long lastEpochMs() {
    boolean isOpen =
        isHeir || replacesADisk() || !parting.isEmpty() || !members.equals(self.members());
    return isOpen ? wallClock.millis() : gapEpochMs;
  }

  void hear(Shifts told) {
    change(shifts.and(told));
  }

  /** {@code hasAsked} says that the peers in touch have had their say. */
  void tick(boolean hasAsked) {
    followMembers();
    if (gapEpochMs > wallClock.millis()) { // The clock has been set back.
      gapEpochMs = wallClock.millis();
      write();
    }
    if (members.isGuest() || self.standing() == Standing.FORMING) {
      return;
    }
    lastSeat = members.self();
    if (!isHeir && replacesADisk()) {
      isHeir = true;
      write();
    } else if (isHeir && self.standing() == Standing.READY && hasAsked) {
      isHeir = false;
      if (!shifts.in(lastSeat).isOver()) {
        noteGap("this member's last disk");
      }
      write();
    }
    if (!isHeir) {
      change(shifts.with(lastSeat, new Shift(self.register().own(), /* isOver= */ false)));
    }
  }

  /** Call once peers have all its uses, when it stops or has lost its seat. */
  void endShift() {
    long incarnation = shifts.in(lastSeat).incarnation();
    boolean isOwn = incarnation != 0 && incarnation <= self.register().own();
    if (isOwn && !isHeir && !replacesADisk()) {
      change(shifts.with(lastSeat, new Shift(incarnation, /* isOver= */ true)));
    }
  }

  /** A node is also in doubt when it comes to a seat or leaves one, though no disk is lost. */
  private boolean replacesADisk() {
    Seat seat = self.members().seat();
    return (self.standing() == Standing.RECOVERING || self.standing() == Standing.IN_DOUBT)
        && seat != null
        && !self.isMovingOn()
        && self.register().own() != Incarnations.firstIn(seat);
  }

  private void followMembers() {
    if (!members.equals(self.members())) {
      List<Seat> before = members.roster().seats();
      members = self.members();
      if (lastSeat != Members.NO_SEAT && !members.isGuest()) {
        before.stream()
            .filter(seat -> !members.roster().seats().contains(seat))
            .forEach(seat -> parting.put(seat, host.nowMs()));
      }
    }
    parting.keySet().removeIf(seat -> shifts.in(seat.index()).isOver());
    if (parting.values().removeIf(sinceMs -> host.nowMs() - sinceMs >= PARTING_MS)) {
      noteGap("a removed member");
    }
  }

  private void noteGap(String who) {
    host.log().accept(who + " may have known of uses, so builds count as unused only from now on");
    change(shifts.withGap(wallClock.millis()));
  }

  private void change(Shifts next) {
    if (next.gapEpochMs() > shifts.gapEpochMs()) {
      gapEpochMs = Math.min(next.gapEpochMs(), wallClock.millis());
    }
    if (!next.equals(shifts)) {
      shifts = next;
      write();
    }
  }

  private void write() {
    ByteWriter out = new ByteWriter();
    shifts.write(out);
    store.writeNote(NOTE, out.unsigned(gapEpochMs).u8(isHeir ? 1 : 0).toByteArray());
  }
}
