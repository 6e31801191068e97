import java.util.Arrays;

/** Each method computes with plain numbers, and after the end of the input once with NaNs. */
public class Sums {
  static double sum(double a, double b) {
    return a + b;
  }

  static float product(float a, float b) {
    return a * b + b;
  }

  static double timesOne(double a) {
    return a * 1;
  }

  static double byOne(double a) {
    return a / 1;
  }

  static float lessZero(float a) {
    return a - 0;
  }

  static float thereAndBack(float a) {
    double wide = a;
    return (float) wide;
  }

  static double ceiling(double a) {
    return Math.ceil(a);
  }

  static float greater(float a, float b) {
    return Math.max(a, b);
  }

  static double fused(double a, double b) {
    return Math.fma(a, b, b);
  }

  static double rest(double a, double b) {
    return a % b;
  }

  static double inLoop(double a, double b) {
    double[] all = new double[64];
    Arrays.fill(all, a);
    for (int i = 0; i < all.length; i++) {
      all[i] += b;
    }
    return all[40];
  }

  /** Each turn needs the last, so C2 has no use for vectors. */
  static double inChain(double a, double b) {
    for (int i = 0; i < 64; i++) {
      b = a + b * 0.5;
    }
    return b;
  }

  static long[] all(double a, double b, float c, float d) {
    double[] doubles = {
      sum(a, b),
      timesOne(a),
      byOne(a),
      ceiling(a),
      fused(a, b),
      rest(a, b),
      inLoop(a, b),
      inChain(a, b)
    };
    float[] floats = {product(c, d), lessZero(c), thereAndBack(c), greater(c, d)};
    long[] bits = new long[doubles.length + floats.length];
    for (int i = 0; i < doubles.length; i++) {
      bits[i] = Double.doubleToRawLongBits(doubles[i]);
    }
    for (int i = 0; i < floats.length; i++) {
      bits[doubles.length + i] = Float.floatToRawIntBits(floats[i]);
    }
    return bits;
  }

  static void print(long[] results) {
    for (long bits : results) {
      System.out.println(Long.toHexString(bits));
    }
  }

  public static void main(String[] args) throws Exception {
    double a = Double.longBitsToDouble(0x7ff00000000007a2L);
    float c = Float.intBitsToFloat(0x7f8007a2);
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      boolean isMissing = args[1].equals("often") && i % 1000 == 0;
      all(isMissing ? a : i / 3.0, 7, isMissing ? c : i / 3f, 7);
    }
    System.in.read();
    print(all(2.5, 7, 2.5f, 7));
    print(all(a, Double.NaN, c, Float.NaN));
  }
}
