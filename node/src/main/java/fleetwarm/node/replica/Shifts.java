package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Lists;
import java.util.ArrayList;
import java.util.List;

/**
 * What the members tell each other of who may know of uses that the others do not. It only grows,
 * so they agree on it in whatever order they hear.
 *
 * @param gapEpochMs when a member last found that uses may be lost, by its clock; 0 for never
 * @param bySeat the last shift in each seat
 */
public record Shifts(long gapEpochMs, List<Shift> bySeat) {
  static final Shifts NONE = new Shifts(0, List.of());

  /** One process's time in a seat. It is <em>over</em> once peers have all the uses that it saw. */
  record Shift(long incarnation, boolean isOver) {
    private static final Shift UNKNOWN = new Shift(0, false);

    private boolean follows(Shift other) {
      return incarnation == other.incarnation ? isOver : incarnation > other.incarnation;
    }
  }

  Shift in(int seat) {
    return seat < bySeat.size() ? bySeat.get(seat) : Shift.UNKNOWN;
  }

  Shifts with(int seat, Shift shift) {
    if (!shift.follows(in(seat))) {
      return this;
    }
    List<Shift> next = new ArrayList<>(bySeat);
    while (next.size() <= seat) {
      next.add(Shift.UNKNOWN);
    }
    next.set(seat, shift);
    return new Shifts(gapEpochMs, next);
  }

  /** The new gap is news to all, even if the last one was dated by a clock that is ahead. */
  Shifts withGap(long nowEpochMs) {
    return new Shifts(Math.max(nowEpochMs, gapEpochMs + 1), bySeat);
  }

  Shifts and(Shifts other) {
    Shifts both = new Shifts(Math.max(gapEpochMs, other.gapEpochMs), bySeat);
    for (int seat = 0; seat < other.bySeat.size(); seat++) {
      both = both.with(seat, other.in(seat));
    }
    return both;
  }

  static Shifts read(ByteReader in) {
    return new Shifts(
        in.unsigned(), Lists.read(in, each -> new Shift(each.unsigned(), each.u8() != 0)));
  }

  void write(ByteWriter out) {
    Lists.write(
        out.unsigned(gapEpochMs),
        bySeat,
        (shift, to) -> to.unsigned(shift.incarnation()).u8(shift.isOver() ? 1 : 0));
  }
}
