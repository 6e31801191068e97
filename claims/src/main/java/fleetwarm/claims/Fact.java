package fleetwarm.claims;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Marks something in the world that can change. The runtime keeps one beside each such thing. */
public final class Fact {
  private @Nullable Link watchers;

  /** The ledgers of a change that ended with a throw. */
  private @Nullable List<Ledger<?>> unfinished;

  /**
   * Checks again the claims that watch this fact, and tells the listeners of the tickets whose
   * verdict changes. Call it on the guest thread, after the change and before guest code can see
   * it.
   *
   * <p>If the stack or the heap runs out within it, the error is thrown, and the next call does
   * what is left. Make that call before guest code goes on.
   */
  public void changed() {
    if (watchers != null || unfinished != null) {
      wakeWatchers();
    }
  }

  private void wakeWatchers() {
    // Every watcher is marked before any is checked, because a check links itself in again.
    List<Ledger<?>> ledgers = unfinished != null ? unfinished : new ArrayList<>(1);
    for (Link link = watchers; link != null; link = link.nextOfFact) {
      link.cell.markStale();
      if (!ByIdentity.contains(ledgers, link.cell.book.ledger)) {
        ledgers.add(link.cell.book.ledger);
      }
    }
    // This loop calls nothing, so that no error can leave it half done.
    for (Link link = watchers; link != null; link = link.nextOfFact) {
      link.armed = false;
    }
    watchers = null;
    unfinished = null;
    boolean finished = false;
    try {
      settleFrom(0, ledgers);
      finished = true;
    } finally {
      if (!finished) {
        unfinished = ledgers;
      }
    }
  }

  /** One ledger's failure must not leave another's broken code installed. */
  private static void settleFrom(int index, List<Ledger<?>> ledgers) {
    for (int i = index; i < ledgers.size(); i++) {
      boolean settled = false;
      try {
        ledgers.get(i).settle();
        settled = true;
      } finally {
        if (!settled) {
          settleFrom(i + 1, ledgers);
        }
      }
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
