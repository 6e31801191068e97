package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.Arrays;

/** A set of {@link Entry#variant}s that a follower has, and need not be sent again. */
public final class Variants {
  public static final Variants NONE = new Variants(new long[0]);

  /** A follower that has more tells of so many. */
  public static final int MOST = 65_536;

  private final long[] sorted;

  private Variants(long[] sorted) {
    this.sorted = sorted;
  }

  /** The first so many of these, in any order and with any repeats. */
  public static Variants of(long[] variants, int count) {
    long[] all = Arrays.copyOf(variants, count);
    Arrays.sort(all);
    int distinct = 0;
    for (long variant : all) {
      if (distinct == 0 || all[distinct - 1] != variant) {
        all[distinct++] = variant;
      }
    }
    return new Variants(Arrays.copyOf(all, distinct));
  }

  public int size() {
    return sorted.length;
  }

  public boolean isEmpty() {
    return sorted.length == 0;
  }

  public boolean contains(long variant) {
    return Arrays.binarySearch(sorted, variant) >= 0;
  }

  public boolean containsAll(Variants others) {
    for (long variant : others.sorted) {
      if (!contains(variant)) {
        return false;
      }
    }
    return true;
  }

  /** A chain value that no segment has. A chain without these variants goes on from it. */
  public long chain() {
    ByteWriter out = new ByteWriter();
    write(out);
    return Hash.of(out.toByteArray()).prefix() | 1;
  }

  public long[] toArray() {
    return sorted.clone();
  }

  static Variants read(ByteReader in) {
    long[] variants = new long[Limits.check("a count of variants", in.count(), MOST)];
    for (int i = 0; i < variants.length; i++) {
      variants[i] = in.unsigned();
    }
    return of(variants, variants.length);
  }

  void write(ByteWriter out) {
    out.unsigned(sorted.length);
    for (long variant : sorted) {
      out.unsigned(variant);
    }
  }
}
