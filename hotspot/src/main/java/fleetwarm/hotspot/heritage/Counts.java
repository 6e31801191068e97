package fleetwarm.hotspot.heritage;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.record.VmProfile;
import java.util.Arrays;

/** Counts as they travel: one byte each, for the nearest power of the square root of two. */
final class Counts {
  private static final int[] STEPS =
      new int[2 * Integer.numberOfTrailingZeros(VmProfile.MOST_COUNTED) + 1];

  static {
    for (int i = 1; i < STEPS.length; i++) {
      int power = 1 << (i / 2);
      STEPS[i] = i % 2 == 0 ? power : (int) Math.round(power * Math.sqrt(2));
    }
  }

  private Counts() {}

  static void write(ByteWriter out, long count) {
    int code = Arrays.binarySearch(STEPS, Math.clamp(count, 0, VmProfile.MOST_COUNTED));
    if (code < 0) {
      int above = -code - 1;
      code = count * count < (long) STEPS[above] * STEPS[above - 1] ? above - 1 : above;
    }
    out.u8(code);
  }

  static int read(ByteReader in) {
    return STEPS[in.below(STEPS.length)];
  }

  /** Each pair is a small number, which stays exact, and a count. */
  static void writePairs(ByteWriter out, int[] pairs) {
    out.unsigned(pairs.length / 2);
    for (int i = 0; i < pairs.length; i += 2) {
      write(out.unsigned(pairs[i]), pairs[i + 1]);
    }
  }

  static int[] readPairs(ByteReader in, int numbersBelow) {
    int[] pairs = new int[2 * in.count()];
    for (int i = 0; i < pairs.length; i += 2) {
      pairs[i] = in.below(numbersBelow);
      pairs[i + 1] = read(in);
    }
    return pairs;
  }
}
