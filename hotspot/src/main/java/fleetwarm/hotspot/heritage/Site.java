package fleetwarm.hotspot.heritage;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.record.VmRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * What was seen at one instruction or exception handler. Classes go by their numbers in the {@link
 * Heritage}.
 *
 * @param receivers pairs of a class and its count
 * @param types for each argument and the result, its class plus one, or 0; and below that two bits
 *     of {@link VmRecord#TYPE_FLAGS}
 */
@SuppressWarnings("ArrayRecordComponent")
record Site(int bci, int sightings, int trap, int[] counts, int[] receivers, int[] types) {
  static final int FLAG_BITS = 2;

  static final int MOST_BCIS = 1 << 16;
  private static final int[] NONE = {};

  // What follows the offset: these flags, and above them the number of counts.
  private static final int HAS_RECEIVERS = 4;
  private static final int HAS_MORE = 8;
  private static final int COUNTS = 16;

  static void write(ByteWriter out, List<Site> sites) {
    out.unsigned(sites.size());
    for (Site site : sites) {
      site.write(out);
    }
  }

  private void write(ByteWriter out) {
    int flags =
        (receivers.length > 0 ? HAS_RECEIVERS : 0) | (trap != 0 || types.length > 0 ? HAS_MORE : 0);
    out.unsigned(bci).unsigned(((long) COUNTS * counts.length) | flags | sightings);
    for (int count : counts) {
      Counts.write(out, count);
    }
    if ((flags & HAS_RECEIVERS) != 0) {
      Counts.writePairs(out, receivers);
    }
    if ((flags & HAS_MORE) != 0) {
      out.unsigned(trap).unsigned(types.length);
      for (int type : types) {
        out.unsigned(type);
      }
    }
  }

  static List<Site> readAll(ByteReader in, int classes) {
    List<Site> sites = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      sites.add(read(in, classes));
    }
    return sites;
  }

  private static Site read(ByteReader in, int classes) {
    int bci = in.below(MOST_BCIS);
    int flags = in.below(COUNTS * MOST_BCIS);
    int[] counts = new int[flags / COUNTS];
    for (int i = 0; i < counts.length; i++) {
      counts[i] = Counts.read(in);
    }
    int[] receivers = (flags & HAS_RECEIVERS) == 0 ? NONE : Counts.readPairs(in, classes);
    int trap = (flags & HAS_MORE) == 0 ? 0 : (int) in.unsigned();
    int[] types = (flags & HAS_MORE) == 0 ? NONE : new int[in.count()];
    for (int i = 0; i < types.length; i++) {
      types[i] = in.below((classes + 1) << FLAG_BITS);
    }
    return new Site(bci, flags % HAS_RECEIVERS, trap, counts, receivers, types);
  }

  /** How often the instruction ran. */
  long total() {
    long total = 0;
    for (int count : counts) {
      total += count;
    }
    for (int i = 1; i < receivers.length; i += 2) {
      total += receivers[i];
    }
    return total;
  }

  boolean isBlank() {
    return total() == 0 && sightings == 0 && trap == 0;
  }
}
