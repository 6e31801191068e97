package fleetwarm.sharing;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.Lookup;

/**
 * Decides which entries the {@link Stock} holds: it files arrivals, and drops what is too much such
 * that the cache can deliver it again. It tells a wanted routine's gate of both.
 */
final class Stockroom<W> {
  /** A crowd can publish dozens of variants of a routine. The others can be fetched again. */
  private static final int MAX_VARIANTS = 8;

  // What an entry's bytes are worth. The least go first.
  private static final int SPARE = 0;
  private static final int UNWANTED = 1;
  private static final int WANTED = 2;

  private final Sharing<W> sharing;
  private final Routines<W> routines;
  private final Stock stock;
  private final Budget budget;

  Stockroom(Sharing<W> sharing, Budget budget) {
    this.sharing = sharing;
    this.routines = sharing.routines;
    this.stock = sharing.stock;
    this.budget = budget;
  }

  /** Files an arrival under its routine, and tells whether that took a check of claims. */
  boolean file(ByteReader name, Inbox.Arrival arrival, boolean inPack) {
    int routine = routines.names.find(name);
    Slot<W> slot = routine == Lookup.ABSENT ? null : routines.slot(routine);
    String text = slot == null ? Names.decode(name) : "";
    if (routine == Lookup.ABSENT) {
      if (!budget.hasRoomForName(routines.names.heldBytes())) {
        stock.decline(arrival);
        budget.mark(text);
        budget.countLeft();
        sharing.transport.forget(arrival.variant);
        return false;
      }
      routine = routines.add(name);
    } else if (stock.knows(routine, arrival.variant)
        || (arrival.grade == Grade.EARLY && routines.isPastEarly(routine))) {
      stock.decline(arrival);
      return false;
    }
    int others = stock.countUsable(routine);
    int entry = stock.add(routine, arrival);
    sharing.counts.received++;
    routines.arrived(routine, arrival.grade);
    if (inPack) {
      routines.setLacksVariants(routine, true);
    }
    boolean checked = slot != null && slot.gate.take(entry);
    if (others >= MAX_VARIANTS && stock.countUsable(routine) > MAX_VARIANTS) {
      leaveOneOf(routine);
    }
    if (slot != null) {
      slot.gate.offer();
    } else if (routines.isResting(routine)) {
      sharing.observer.arrivedAtRest(routine, arrival.grade);
    } else if (others == 0) {
      sharing.observer.arrived(routine, text);
    }
    return checked;
  }

  /** Makes a routine known whose entries are all in the cache alone. */
  void fileName(ByteReader name) {
    if (routines.names.find(name) == Lookup.ABSENT
        && budget.hasRoomForName(routines.names.heldBytes())) {
      String text = Names.decode(name);
      int routine = routines.add(name);
      routines.dropped(routine, Grade.EARLY);
      sharing.observer.arrived(routine, text);
    }
  }

  /** Once over budget it drops an eighth more than must go, so that this is rare. */
  void keepBudget() {
    if (stock.heldBytes() > budget.keepable()) {
      shrinkTo(budget.keepable() - budget.keepable() / 8);
    } else if (stock.isUntidy()) {
      stock.tidy();
    }
  }

  void shrinkTo(long limit) {
    drop(limit, WANTED);
  }

  void dropInstalled() {
    drop(0, SPARE);
  }

  void dropAllButWanted() {
    drop(0, UNWANTED);
  }

  /** For a routine with no slot: gives each entry another chance that is not banned or in use. */
  void reopen(int routine) {
    boolean resting = routines.isResting(routine);
    for (int entry = stock.first(routine); entry != Stock.NONE; ) {
      int next = stock.next(entry);
      int standing = stock.standing(entry);
      if (standing != Stock.BANNED && !(resting && standing == Stock.RESTING)) {
        if (stock.hasBytes(entry)) {
          stock.setStanding(entry, Stock.OPEN);
        } else {
          leave(entry);
        }
      }
      entry = next;
    }
  }

  /** Drops an entry that is not installed, such that the cache can deliver it again. */
  void leave(int entry) {
    int routine = stock.routine(entry);
    Slot<W> slot = routines.slot(routine);
    if (slot != null) {
      slot.gate.letGoOf(entry);
    }
    sharing.transport.forget(stock.variant(entry));
    budget.countLeft();
    routines.dropped(routine, stock.grade(entry));
    stock.remove(entry);
  }

  /** Of each worth the latest go first, since a pack brings the hottest routines first. */
  private void drop(long limit, int mostWorth) {
    int[] entries = stock.latestFirst();
    for (int worth = SPARE; worth <= mostWorth; worth++) {
      for (int i = 0; i < entries.length && stock.heldBytes() > limit; i++) {
        int entry = entries[i];
        if (!stock.hasBytes(entry) || worthOf(stock.routine(entry)) != worth) {
          continue;
        }
        if (isInstalled(entry)) {
          stock.dropBytes(entry);
        } else {
          leave(entry);
        }
      }
    }
    stock.tidy();
  }

  /**
   * Keeps the best, and the latest: that is from an instance which could use none of the others.
   */
  private void leaveOneOf(int routine) {
    int chosen = Stock.NONE;
    int last = Stock.NONE;
    for (int entry = stock.first(routine); entry != Stock.NONE; entry = stock.next(entry)) {
      if (stock.isUsable(entry)) {
        chosen = last == Stock.NONE || isInstalled(last) ? chosen : last;
        last = entry;
      }
    }
    leave(chosen);
  }

  private boolean isInstalled(int entry) {
    Slot<W> slot = routines.slot(stock.routine(entry));
    return slot == null ? stock.standing(entry) == Stock.RESTING : slot.gate.runs(entry);
  }

  private int worthOf(int routine) {
    Slot<W> slot = routines.slot(routine);
    if (slot == null) {
      return routines.isResting(routine) ? SPARE : UNWANTED;
    }
    return slot.installed() != null ? SPARE : WANTED;
  }
}
