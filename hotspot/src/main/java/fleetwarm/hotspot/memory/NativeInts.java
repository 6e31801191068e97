package fleetwarm.hotspot.memory;

import fleetwarm.codec.Ints;
import java.util.Arrays;
import jdk.internal.misc.Unsafe;

/** Ints in pages that never move, so that a reader needs no lock. */
final class NativeInts implements Ints {
  private static final Unsafe UNSAFE = Unsafe.getUnsafe();
  private static final int PAGE_BITS = 12;
  private static final int PAGE_INTS = 1 << PAGE_BITS;
  private static final long INT_BYTES = Integer.BYTES;

  private volatile long[] pages = new long[0];

  @Override
  public int get(int index) {
    long[] known = pages;
    int page = index >> PAGE_BITS;
    return page < known.length
        ? UNSAFE.getInt(null, known[page] + INT_BYTES * (index & (PAGE_INTS - 1)))
        : 0;
  }

  @Override
  public void set(int index, int value) {
    UNSAFE.putInt(null, addressOf(index), value);
  }

  @Override
  public void setAll(int from, int[] values) {
    for (int done = 0; done < values.length; ) {
      int index = from + done;
      int count = Math.min(values.length - done, PAGE_INTS - (index & (PAGE_INTS - 1)));
      long offset = Unsafe.ARRAY_INT_BASE_OFFSET + INT_BYTES * done;
      UNSAFE.copyMemory(values, offset, null, addressOf(index), INT_BYTES * count);
      done += count;
    }
  }

  private long addressOf(int index) {
    int page = index >> PAGE_BITS;
    while (page >= pages.length) {
      long[] grown = Arrays.copyOf(pages, pages.length + 1);
      grown[pages.length] = UNSAFE.allocateMemory(INT_BYTES * PAGE_INTS);
      UNSAFE.setMemory(grown[pages.length], INT_BYTES * PAGE_INTS, (byte) 0);
      pages = grown;
    }
    return pages[page] + INT_BYTES * (index & (PAGE_INTS - 1));
  }
}
