package fleetwarm.hotspot.contexts;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/**
 * The receivers that were seen in each context, outside the heap. A <em>site</em> is a method's
 * address and the offset of a call in it. A root stands for a virtual call's site, and each child
 * adds the site from which its parent's outermost method was called.
 *
 * <p>Threads count without a lock, so a count can be lost or land in the wrong row. That only makes
 * a guess worse. What must hold is that each row's class is still there: a thread writes only a
 * class that it keeps alive, no class moves between rows, and {@link #droppingDead} clears the rest
 * before the VM frees them. Sites are only compared.
 */
final class ContextTree {
  static final int ROWS = 6;

  // A node.
  static final int SITE = 0;
  static final int PARENT = 8;
  private static final int NEXT_IN_BUCKET = 16;
  static final int SAMPLES = 20;
  static final int CALLS = 24;
  static final int FIRST_ROW = 32;

  // A row has a class, and then how many of the calls it has had at least.
  static final int ROW = 16;
  static final int COUNT = 8;

  static final int NODE = FIRST_ROW + ROWS * ROW;
  static final int BCI_BITS = 16;
  static final long LOADER = VmTables.offset("Klass::_class_loader_data");

  /** They take 8 MB once all are in use. A full tree goes on counting in the nodes that it has. */
  private static final int MOST_NODES = 1 << 16;

  private static final int BUCKET_BITS = 16;

  /** A context is mixed unless one class has all but one call in 2 to this power. */
  private static final int STRAY_BITS = 5;

  /** The first node is not used, so that a bucket can say 0 for none. */
  private final long nodes = untouched((long) NODE * MOST_NODES);

  private final long buckets = untouched((long) Integer.BYTES << BUCKET_BITS);

  /** How far the last node lies from the first. */
  private final long last = Raw.allocate(Long.BYTES);

  private final long lock = Raw.allocate(Long.BYTES);

  /** {@code (parent or 0, site)}: gives that node, or 0. */
  final long find = finding();

  /** The same, but it adds the node, unless the tree is full or another thread is adding one. */
  final long findOrAdd = adding();

  /** {@code (node, class, calls)}: counts a sample, and tells whether the context is mixed. */
  final long count = counting();

  /** Zeroed memory that the system provides only once it is used. */
  static long untouched(long bytes) {
    long memory = Native.call(Native.function("calloc"), bytes, 1, 0);
    if (memory == 0) {
      throw new OutOfMemoryError("there is no memory for the profiles of contexts");
    }
    return memory;
  }

  /** One of 2 to a power of numbers, evenly spread. */
  static Word hash(Procedure p, Word value, int bits) {
    return p.shift(p.multiply(value, Word.of(0x9E3779B97F4A7C15L)), bits - Long.SIZE);
  }

  static Word site(Procedure p, Word method, Word bci) {
    return p.or(p.shift(method, BCI_BITS), p.low(bci, 2));
  }

  /** Only in the VM's state or the collector's, and for a class that a row has now. */
  static Word isAlive(Procedure p, Word klass) {
    return p.low(p.call(Unexported.CLASS_LOADER_DATA_IS_ALIVE, p.load(klass, LOADER)), 1);
  }

  int size() {
    return (int) (Raw.UNSAFE.getLongVolatile(null, last) / NODE);
  }

  /** Parents come before their children. */
  long node(int index) {
    return nodes + (index + 1L) * NODE;
  }

  /** Stands in for the function that unlinks dead class loaders, and tells whether it found any. */
  long droppingDead(long unlink) {
    Procedure p = new Procedure();
    Label done = p.label();
    Word foundAny = p.call(unlink);
    p.jumpIfZero(p.low(foundAny, 1), done);
    Word node = p.add(p.load(Word.of(last), 0), nodes);
    Label nextNode = p.here();
    p.jumpIf(node, Test.EQUAL, Word.of(nodes), done);
    for (int row = FIRST_ROW; row < NODE; row += ROW) {
      Label kept = p.label();
      Word klass = p.load(node, row);
      p.jumpIfZero(klass, kept);
      p.jumpUnlessZero(isAlive(p, klass), kept);
      p.store(node, row, Word.ZERO);
      p.store(node, row + COUNT, Word.ZERO);
      p.mark(kept);
    }
    p.set(node, p.add(node, -NODE));
    p.jump(nextNode);
    p.mark(done);
    p.give(foundAny);
    return p.finish();
  }

  private Word bucketOf(Procedure p, Word parent, Word site) {
    return p.add(p.shift(hash(p, p.add(site, p.shift(parent, 5)), BUCKET_BITS), 2), buckets);
  }

  private long finding() {
    Procedure p = new Procedure();
    Label none = p.label();
    Word place = p.load(bucketOf(p, p.argument(0), p.argument(1)), 0, 4);
    Label next = p.here();
    p.jumpIfZero(place, none);
    Word node = p.add(place, nodes);
    p.set(place, p.load(node, NEXT_IN_BUCKET, 4));
    p.jumpIf(p.load(node, SITE), Test.UNEQUAL, p.argument(1), next);
    p.jumpIf(p.load(node, PARENT), Test.UNEQUAL, p.argument(0), next);
    p.give(node);
    p.mark(none);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** A node is whole before its bucket leads to it. */
  private long adding() {
    Procedure p = new Procedure();
    Label unlock = p.label();
    Label done = p.label();
    Word node = p.call(find, p.argument(0), p.argument(1));
    p.jumpUnlessZero(node, done);
    p.jumpUnlessZero(p.exchange(Word.of(lock), 0, Word.ZERO, Word.ONE), done);
    p.set(node, p.call(find, p.argument(0), p.argument(1)));
    p.jumpUnlessZero(node, unlock);
    Word place = p.add(p.load(Word.of(last), 0), NODE);
    p.jumpIf(place, Test.EQUAL, Word.of((long) NODE * MOST_NODES), unlock);
    Word bucket = bucketOf(p, p.argument(0), p.argument(1));
    p.set(node, p.add(place, nodes));
    p.store(node, PARENT, p.argument(0));
    p.store(node, SITE, p.argument(1));
    p.store(node, NEXT_IN_BUCKET, p.load(bucket, 0, 4), 4);
    p.store(Word.of(last), 0, place);
    p.store(bucket, 0, place, 4);
    p.mark(unlock);
    p.store(Word.of(lock), 0, Word.ZERO, 4);
    p.mark(done);
    p.give(node);
    return p.finish();
  }

  /**
   * A class without a row cancels its calls against those of all rows, and takes a row that is used
   * up. So no count is too high, and a class with over a seventh of the calls has a row.
   */
  private static long counting() {
    Procedure p = new Procedure();
    Label add = p.label();
    Label counted = p.label();
    Label pure = p.label();
    Word node = p.argument(0);
    Word klass = p.argument(1);
    Word calls = p.argument(2);
    Word total = p.add(p.load(node, CALLS), calls);
    p.store(node, CALLS, total);
    p.store(node, SAMPLES, p.add(p.load(node, SAMPLES, 4), 1), 4);
    Word chosen = p.add(node, FIRST_ROW);
    for (int at = FIRST_ROW; at < NODE; at += ROW) {
      Label other = p.label();
      Label stronger = p.label();
      Word row = p.add(node, at);
      p.jumpIf(p.load(row, 0), Test.UNEQUAL, klass, other);
      p.set(chosen, row);
      p.jump(add);
      p.mark(other);
      p.jumpIf(p.load(row, COUNT), Test.NOT_BELOW, p.load(chosen, COUNT), stronger);
      p.set(chosen, row);
      p.mark(stronger);
    }
    Word cancelled = p.lesser(calls, p.load(chosen, COUNT));
    for (int at = FIRST_ROW; at < NODE; at += ROW) {
      Word count = p.load(node, at + COUNT);
      p.store(node, at + COUNT, p.subtract(count, p.lesser(count, cancelled)));
    }
    p.set(calls, p.subtract(calls, cancelled));
    p.jumpIfZero(calls, counted);
    p.store(chosen, 0, klass);
    p.mark(add);
    p.store(chosen, COUNT, p.add(p.load(chosen, COUNT), calls));
    p.mark(counted);
    Word nearlyAll = p.subtract(total, p.shift(total, -STRAY_BITS));
    for (int at = FIRST_ROW; at < NODE; at += ROW) {
      p.jumpIf(p.load(node, at + COUNT), Test.NOT_BELOW, nearlyAll, pure);
    }
    p.give(Word.ONE);
    p.mark(pure);
    p.give(Word.ZERO);
    return p.finish();
  }
}
