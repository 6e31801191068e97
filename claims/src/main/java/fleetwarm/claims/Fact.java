package fleetwarm.claims;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Marks something in the world that can change. The runtime keeps one beside each such thing. */
public final class Fact {
  private @Nullable Link watchers;

  /**
   * Checks again the claims that watch this fact, and tells the listeners of the tickets whose
   * verdict changes. Call it on the guest thread, after the change and before guest code can see
   * it.
   */
  public void changed() {
    if (watchers != null) {
      wakeWatchers();
    }
  }

  private void wakeWatchers() {
    // Every watcher is marked before any is checked, because a check links itself in again.
    List<Ledger<?>> ledgers = new ArrayList<>(1);
    for (Link link = watchers; link != null; link = link.nextOfFact) {
      link.armed = false;
      link.cell.markStale();
      if (!ByIdentity.contains(ledgers, link.cell.book.ledger)) {
        ledgers.add(link.cell.book.ledger);
      }
    }
    watchers = null;
    for (int i = 0; i < ledgers.size(); i++) {
      ledgers.get(i).settle();
    }
  }

  /** One claim's watch on one fact. It is made once, and armed again by each check that asks. */
  static final class Link {
    final Fact fact;
    final @Nullable Link nextOfCell;
    private final Cell<?> cell;
    private @Nullable Link nextOfFact;
    private boolean armed;

    Link(Fact fact, Cell<?> cell, @Nullable Link nextOfCell) {
      this.fact = fact;
      this.cell = cell;
      this.nextOfCell = nextOfCell;
    }

    void arm() {
      if (!armed) {
        armed = true;
        nextOfFact = fact.watchers;
        fact.watchers = this;
      }
    }
  }
}
