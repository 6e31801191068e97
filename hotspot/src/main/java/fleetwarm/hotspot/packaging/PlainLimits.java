package fleetwarm.hotspot.packaging;

import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.packaging.JvmSymbols.Needed;

/**
 * The part of {@code heap.so} that hides the added room, since services size their caches by the
 * heap's limit. They are told plain java's limits, and no amount above those.
 */
final class PlainLimits {
  // The fields of HotSpot's MemoryUsage.
  private static final int USED = Unpublished.USAGE_USED;
  private static final int COMMITTED = Unpublished.USAGE_COMMITTED;
  private static final int LIMIT = Unpublished.USAGE_LIMIT;

  // The places of the virtual functions that give one.
  private static final int POOL_USAGE = Unpublished.VIRTUAL_POOL_USAGE;
  private static final int HEAP_USAGE = Unpublished.VIRTUAL_HEAP_USAGE;

  /** Where a {@code MemoryPool} has its limit: as made, at its peak, and after a collection. */
  private static final int[] POOL_LIMITS = {
    Unpublished.POOL_LIMIT, Unpublished.POOL_PEAK + LIMIT, Unpublished.POOL_AFTER_COLLECTION + LIMIT
  };

  private final SharedObject library;
  private final JvmSymbols symbols;

  // The places of the library's variables. The pool is the old generation's.
  private final int added;
  private final int heap;
  private final int heapUsage;
  private final int pool;
  private final int poolUsage;
  private final int poolLimit;

  PlainLimits(SharedObject library, JvmSymbols symbols) {
    this.library = library;
    this.symbols = symbols;
    added = library.variable(1);
    heap = library.variable(1);
    heapUsage = library.variable(1);
    pool = library.variable(1);
    poolUsage = library.variable(1);
    poolLimit = library.variable(1);
  }

  /** Has a procedure note which heap has grown, and by how many bytes. */
  void note(Procedure p, Word grown, Word bytes) {
    library.store(p, heap, grown);
    library.store(p, added, bytes);
  }

  /** Adds the procedures that {@code instance.Room} finds by their names. */
  void export() {
    Procedure max = new Procedure();
    max.give(heapLimit(max, ask(max, Needed.MAX_MEMORY), ask(max, Needed.TOTAL_MEMORY)));
    int maxMemory = library.add("fleetwarm_maxMemory", max);

    Procedure total = new Procedure();
    total.give(
        total.lesser(
            ask(total, Needed.TOTAL_MEMORY), total.call(library.address(total, maxMemory))));
    library.add("fleetwarm_totalMemory", total);

    Procedure free = new Procedure();
    Word committed = ask(free, Needed.TOTAL_MEMORY);
    Word shown = free.lesser(committed, free.call(library.address(free, maxMemory)));
    Word unused = ask(free, Needed.FREE_MEMORY);
    free.give(free.subtract(unused, free.lesser(unused, free.subtract(committed, shown))));
    library.add("fleetwarm_freeMemory", free);

    int ofHeap = library.addHidden(usage(heapUsage));
    int ofPool = library.addHidden(usage(poolUsage));
    library.add("fleetwarm_hide_from_beans", hideFromBeans(ofHeap, ofPool));
  }

  /** It gives the added bytes, or 0 if there are none or it has hidden them before. */
  private Procedure hideFromBeans(int ofHeap, int ofPool) {
    Procedure p = new Procedure();
    Label none = p.label();
    Word grown = library.load(p, heap);
    p.jumpIfZero(grown, none);
    Word heapSlot = p.add(p.load(grown, 0), HEAP_USAGE);
    symbols.jumpUnlessOneOf(
        p, p.load(heapSlot, 0), none, Needed.HEAP_USAGE, Needed.G1_USAGE, Needed.Z_USAGE);

    Word pools = symbols.valueOf(p, Needed.POOLS);
    Word index = p.load(pools, 0, 4);
    Label seenAll = p.label();
    Label next = p.here();
    p.jumpIfZero(index, seenAll);
    p.set(index, p.add(index, -1));
    Word old = p.load(p.add(p.load(pools, Long.BYTES), p.shift(index, 3)), 0);
    Word measure = p.load(p.load(old, 0), POOL_USAGE);
    // Both of ZGC's pools have the whole heap's limit, and they are of one class.
    symbols.jumpUnlessOneOf(
        p, measure, next, Needed.G1_OLD, Needed.SERIAL_OLD, Needed.PARALLEL_OLD, Needed.Z_POOL);

    Word real = p.load(old, POOL_LIMITS[0]);
    Word plain = p.subtract(real, library.load(p, added));
    library.store(p, pool, old);
    library.store(p, poolLimit, plain);
    for (int at : POOL_LIMITS) {
      Label other = p.label();
      p.jumpIf(p.load(old, at), Test.UNEQUAL, real, other);
      p.store(old, at, plain);
      p.mark(other);
    }
    p.jump(next);

    p.mark(seenAll);
    Word hidden = library.load(p, pool);
    p.jumpIfZero(hidden, none);
    replace(p, p.add(p.load(hidden, 0), POOL_USAGE), poolUsage, ofPool, none);
    replace(p, heapSlot, heapUsage, ofHeap, none);
    p.give(library.load(p, added));
    p.mark(none);
    p.give(Word.ZERO);
    return p;
  }

  private void replace(Procedure p, Word slot, int original, int replacement, Label failed) {
    library.store(p, original, p.load(slot, 0));
    symbols.overwrite(p, slot, library.address(p, replacement), Long.BYTES, failed);
  }

  /** Stands in for a method that returns a {@code MemoryUsage}. */
  private Procedure usage(int original) {
    Procedure p = new Procedure();
    Word usage = p.call(library.load(p, original), p.argument(0), p.argument(1));
    Word committed = p.load(usage, COMMITTED);
    Word limit =
        original == poolUsage
            ? library.load(p, poolLimit)
            : heapLimit(p, p.load(usage, LIMIT), committed);
    p.store(usage, LIMIT, limit);
    p.store(usage, COMMITTED, p.lesser(committed, limit));
    p.store(usage, USED, p.lesser(p.load(usage, USED), limit));
    p.give(usage);
    return p;
  }

  /**
   * Takes the whole heap's real amounts. The parallel collector estimates its limit, and never says
   * less than it has committed. Of that, only what the old generation has past its own is ours.
   */
  private Word heapLimit(Procedure p, Word limit, Word committed) {
    Label done = p.label();
    Word plain = p.subtract(limit, library.load(p, added));
    Word measure = library.load(p, poolUsage);
    symbols.jumpUnlessOneOf(p, measure, done, Needed.PARALLEL_OLD);
    Word old =
        p.load(p.call(measure, p.buffer(LIMIT + Long.BYTES), library.load(p, pool)), COMMITTED);
    Word least = p.subtract(committed, p.subtract(old, p.lesser(old, library.load(p, poolLimit))));
    p.jumpIf(least, Test.BELOW, plain, done);
    p.set(plain, least);
    p.mark(done);
    return plain;
  }

  private Word ask(Procedure p, Needed function) {
    return p.call(symbols.addressOf(p, function));
  }
}
