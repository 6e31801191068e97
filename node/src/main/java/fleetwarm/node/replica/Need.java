package fleetwarm.node.replica;

import java.util.Collections;
import java.util.NavigableSet;

/** A part of one build's log: the records {@code after} one, but for the {@code gaps}. */
public record Need(long after, NavigableSet<Long> gaps) {
  public static Need allAfter(long record) {
    return new Need(record, Collections.emptyNavigableSet());
  }

  /** Whether it has every record that the other has. */
  public boolean includes(Need other) {
    return after <= other.after && other.gaps.containsAll(gaps.tailSet(other.after, false));
  }
}
