package fleetwarm.claims;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An array in which long runs of nulls take no room. */
final class Sparse<T> {
  private static final int PAGE_BITS = 5;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;

  private Object[][] pages = new Object[0][];
  private byte[] counts = new byte[0];

  @SuppressWarnings("unchecked")
  @Nullable T get(int index) {
    int number = index >>> PAGE_BITS;
    Object[] page = number < pages.length ? pages[number] : null;
    return page == null ? null : (T) page[index & (PAGE_SIZE - 1)];
  }

  /** For an index that has no value. */
  void add(int index, T value) {
    int number = index >>> PAGE_BITS;
    if (number >= pages.length) {
      counts = Arrays.copyOf(counts, Math.max(number + 1, 2 * pages.length));
      pages = Arrays.copyOf(pages, counts.length);
    }
    if (pages[number] == null) {
      pages[number] = new Object[PAGE_SIZE];
    }
    pages[number][index & (PAGE_SIZE - 1)] = value;
    counts[number]++;
  }

  /** For an index that has a value. */
  void remove(int index) {
    int number = index >>> PAGE_BITS;
    pages[number][index & (PAGE_SIZE - 1)] = null;
    if (--counts[number] == 0) {
      pages[number] = null;
    }
  }

  /** For a loop over all values that makes no call for each. */
  Object[][] pages() {
    return pages;
  }
}
