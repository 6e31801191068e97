package fleetwarm.codec;

/**
 * Finds the items of a growing list by their content. Items are numbered from 0 as they are added.
 * It belongs to one thread at a time.
 */
public abstract class Lookup<T> {
  /** In place of an item. */
  public static final int ABSENT = -1;

  private static final int FIRST_CAPACITY = 64;

  private final Ints hashes;

  /** Open addressing, at most half full. A slot holds an item plus one, or 0. */
  private final Ints slots;

  private int capacity = FIRST_CAPACITY;
  private int size;

  protected Lookup(Memory memory) {
    hashes = memory.newInts();
    slots = memory.newInts();
  }

  protected abstract boolean has(int item, T content);

  public final int size() {
    return size;
  }

  /** An item with this hash and content, or {@link #ABSENT}. */
  public final int find(int hash, T content) {
    for (int slot = home(hash); ; slot = (slot + 1) & (capacity - 1)) {
      int item = slots.get(slot) - 1;
      if (item == ABSENT || (hashes.get(item) == hash && has(item, content))) {
        return item;
      }
    }
  }

  /** Takes the next item. */
  public final void add(int hash) {
    if (2 * size == capacity) {
      grow();
    }
    hashes.set(size, hash);
    place(size, hash);
    size++;
  }

  /** All that can run out of memory comes first, and leaves the table as it was. */
  private void grow() {
    int[] zeros = new int[Math.min(capacity, 1_024)];
    slots.set(4 * capacity - 1, 0);
    for (int from = 0; from < capacity; from += zeros.length) {
      slots.setAll(from, zeros);
    }
    capacity *= 4;
    for (int item = 0; item < size; item++) {
      place(item, hashes.get(item));
    }
  }

  private void place(int item, int hash) {
    int slot = home(hash);
    while (slots.get(slot) != 0) {
      slot = (slot + 1) & (capacity - 1);
    }
    slots.set(slot, item + 1);
  }

  private int home(int hash) {
    int mixed = hash * 0x9E3779B1;
    return (mixed ^ mixed >>> 16) & (capacity - 1);
  }
}
