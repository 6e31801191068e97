package fleetwarm.sharing;

import fleetwarm.codec.Ints;
import fleetwarm.codec.Memory;
import java.util.BitSet;

/**
 * For each routine, the received entry that stands in for a publish of this instance. A node hands
 * out what it alone has too, so the transport hears of these before it vouches for anything. Until
 * then they cost two words each. Any thread may call it.
 */
final class Reliances {
  private final Names names;
  private final Ints variants;
  private final BitSet relied = new BitSet();
  private final BitSet untold = new BitSet();
  private long additions;

  Reliances(Memory memory, Names names) {
    this.names = names;
    variants = memory.newInts();
  }

  synchronized void add(int routine, long variant) {
    if (!relied.get(routine) || variant(routine) != variant) {
      variants.set(2 * routine + 1, (int) variant);
      variants.set(2 * routine, (int) (variant >>> Integer.SIZE));
      untold.set(routine);
      relied.set(routine);
      additions++;
    }
  }

  /** Grows with each entry that is newly relied on. */
  synchronized long additions() {
    return additions;
  }

  /** Code that was compiled here has taken the entry's place. */
  synchronized void remove(int routine) {
    relied.clear(routine);
    untold.clear(routine);
  }

  synchronized void tell(Transport transport) {
    for (int next = untold.nextSetBit(0); next >= 0; next = untold.nextSetBit(next + 1)) {
      transport.relyOn(names.name(next), variant(next));
      untold.clear(next);
    }
  }

  private long variant(int routine) {
    return (long) variants.get(2 * routine) << Integer.SIZE
        | Integer.toUnsignedLong(variants.get(2 * routine + 1));
  }
}
