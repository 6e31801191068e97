package fleetwarm.protocol;

/** Finds the items of a growing list by their content. It hashes none until it is first asked. */
abstract class Lookup {
  /** Open addressing, at most half full. A slot holds an item's index plus one, or 0. */
  private int[] slots = new int[0];

  private int indexed;

  abstract int hash(int item);

  abstract boolean same(int item, int other);

  /** The first item with the content of {@code last}, which is {@code last} itself if it is new. */
  final int first(int last) {
    if (2 * last >= slots.length) {
      slots = new int[4 * Integer.highestOneBit(last + 16)];
      indexed = 0;
    }
    for (; indexed < last; indexed++) {
      slots[slotOf(indexed)] = indexed + 1;
    }
    int found = slots[slotOf(last)];
    return found == 0 ? last : found - 1;
  }

  private int slotOf(int item) {
    int hash = hash(item) * 0x9E3779B1;
    int mask = slots.length - 1;
    int slot = (hash ^ hash >>> 16) & mask;
    while (slots[slot] != 0 && !same(slots[slot] - 1, item)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
