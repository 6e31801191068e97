package fleetwarm.sharing;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The received entries whose bytes are in memory, and which of them go when they are too many. */
final class Stock<W> {
  private final Budget budget;
  private final Set<Candidate<W>> kept = new LinkedHashSet<>();
  private long bytes;

  Stock(Budget budget) {
    this.budget = budget;
  }

  /** The inbox has counted its bytes in. */
  void add(Candidate<W> candidate, Offer offer) {
    kept.add(candidate);
    bytes += Budget.bytesOf(offer);
  }

  void dropBytes(Candidate<W> candidate) {
    Offer offer = candidate.offer;
    if (offer != null) {
      candidate.offer = null;
      kept.remove(candidate);
      bytes -= Budget.bytesOf(offer);
      budget.give(Budget.bytesOf(offer));
    }
  }

  boolean isOverBudget() {
    return bytes > budget.keepable();
  }

  /** What to drop once over budget. It is an eighth more than must go, so that this is rare. */
  List<Candidate<W>> surplus() {
    return surplusOver(budget.keepable() - budget.keepable() / 8);
  }

  /**
   * Spares of routines that have code go first, then entries that nobody wants, then the rest. Of
   * each kind the latest go first, since a pack brings the hottest routines first.
   */
  List<Candidate<W>> surplusOver(long limit) {
    List<Candidate<W>> all = new ArrayList<>(kept);
    List<Candidate<W>> surplus = new ArrayList<>();
    long remaining = bytes;
    for (int worth = 0; worth <= 2; worth++) {
      for (int i = all.size() - 1; i >= 0 && remaining > limit; i--) {
        Candidate<W> candidate = all.get(i);
        if (worthOf(candidate.slot) == worth && candidate.offer != null) {
          surplus.add(candidate);
          remaining -= Budget.bytesOf(candidate.offer);
        }
      }
    }
    return surplus;
  }

  private static int worthOf(Slot<?> slot) {
    return slot.installed != null ? 0 : slot.wanted ? 2 : 1;
  }
}
