package fleetwarm.hotspot.memory;

import fleetwarm.codec.Ints;
import fleetwarm.hotspot.machine.Raw;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import jdk.internal.misc.Unsafe;

/** Ints in pages that never move, so that a reader needs no lock. */
final class NativeInts implements Ints {
  private static final Unsafe UNSAFE = Unsafe.getUnsafe();
  private static final int PAGE_BITS = 12;
  private static final int PAGE_INTS = 1 << PAGE_BITS;
  private static final long INT_BYTES = Integer.BYTES;

  /** Outlives the table, so that its pages can be freed once no thread can use them. */
  static final class Remains extends WeakReference<NativeInts> {
    private volatile long[] pages = new long[0];

    private Remains(NativeInts table) {
      super(table);
    }

    /** Tells whether it has done so. Do not call it again after that. */
    boolean freeIfUnused() {
      if (!refersTo(null)) {
        return false;
      }
      for (long page : pages) {
        UNSAFE.freeMemory(page);
      }
      return true;
    }
  }

  final Remains remains = new Remains(this);
  private volatile long[] pages = new long[0];

  @Override
  public int get(int index) {
    long[] known = pages;
    int page = index >> PAGE_BITS;
    try {
      return page < known.length
          ? UNSAFE.getInt(null, known[page] + INT_BYTES * (index & (PAGE_INTS - 1)))
          : 0;
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  @Override
  public void set(int index, int value) {
    try {
      UNSAFE.putInt(null, addressOf(index), value);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  @Override
  public void setAll(int from, int[] values) {
    try {
      for (int done = 0; done < values.length; ) {
        int index = from + done;
        int count = Math.min(values.length - done, PAGE_INTS - (index & (PAGE_INTS - 1)));
        long offset = Unsafe.ARRAY_INT_BASE_OFFSET + INT_BYTES * done;
        Raw.copy(values, offset, null, addressOf(index), INT_BYTES * count);
        done += count;
      }
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  private long addressOf(int index) {
    int page = index >> PAGE_BITS;
    while (page >= pages.length) {
      long[] grown = Arrays.copyOf(pages, pages.length + 1);
      grown[pages.length] = UNSAFE.allocateMemory(INT_BYTES * PAGE_INTS);
      UNSAFE.setMemory(grown[pages.length], INT_BYTES * PAGE_INTS, (byte) 0);
      pages = grown;
      remains.pages = grown;
    }
    return pages[page] + INT_BYTES * (index & (PAGE_INTS - 1));
  }
}
