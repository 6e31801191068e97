package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Lists;
import fleetwarm.protocol.Roster.Seat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Puts the processes that have run under each member's name in order. An incarnation is a count of
 * starts in the high half of a number, and random bits in the low half, so that twins differ.
 *
 * <p>A process only claims its incarnation. That becomes known when a peer calls the member's name
 * and this process answers, so one that the name no longer leads to cannot take the place back.
 *
 * @param own what this process claims
 * @param known by member, the highest incarnation that any node was heard to know; 0 for none
 */
public record Incarnations(long own, List<Long> known) {
  static Incarnations none(int members) {
    return new Incarnations(0, Collections.nCopies(members, 0L));
  }

  long of(int member) {
    return member < known.size() ? known.get(member) : 0;
  }

  /**
   * That of the process which was invited to a seat. It is above those of the seat's earlier
   * members, and below those of all other processes of this one.
   */
  static long firstIn(@Nullable Seat seat) {
    return seat == null ? 0 : (long) seat.since() << (Integer.SIZE + Short.SIZE);
  }

  Incarnations atLeast(long incarnation) {
    return new Incarnations(Math.max(own, incarnation), known);
  }

  /** Claims an incarnation above all that the member is known to have had. */
  Incarnations next(int self, RandomGenerator random) {
    long starts = Math.max(own, of(self)) >>> Integer.SIZE;
    return new Incarnations(
        (starts + 1) << Integer.SIZE | Integer.toUnsignedLong(random.nextInt()), known);
  }

  Incarnations with(int member, long incarnation) {
    if (incarnation <= of(member)) {
      return this;
    }
    List<Long> raised = new ArrayList<>(known);
    while (raised.size() <= member) {
      raised.add(0L);
    }
    raised.set(member, incarnation);
    return new Incarnations(own, raised);
  }

  Incarnations withAllKnownTo(Incarnations other) {
    Incarnations merged = this;
    for (int member = 0; member < other.known.size(); member++) {
      merged = merged.with(member, other.of(member));
    }
    return merged;
  }

  static Incarnations read(ByteReader in) {
    return new Incarnations(in.unsigned(), Lists.read(in, ByteReader::unsigned));
  }

  void write(ByteWriter out) {
    Lists.write(out.unsigned(own), known, (incarnation, to) -> to.unsigned(incarnation));
  }
}
