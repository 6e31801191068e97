package programs;

import static support.Check.*;

import java.util.*;
import java.util.function.*;
import support.*;

/**
 * Every arithmetic instruction, conversion and comparison, on the values where they are awkward.
 */
public class Numbers {
  static final int[] INTS = {0, 1, -1, 33, -200, 70000, Integer.MAX_VALUE, Integer.MIN_VALUE};
  static final long[] LONGS = {0, 1, -1, 65, 1L << 33, Long.MAX_VALUE, Long.MIN_VALUE};
  static final double[] DOUBLES = {0, -0.0, 1, 2, -2.5, 1e-320, 3e10, 1e300, Double.NaN, -1 / 0.0};
  static long total;
  byte small;
  char letter;
  short half;
  long wide;
  float single;
  double real;
  boolean flag;

  static void ints(int a, int b) {
    say(
        a + b, a - b, a * b, a & b, a | b, a ^ b, a << b, a >> b, a >>> b, a < b, a <= b, a == b,
        a != b, a > b, a >= b);
    attempt(() -> say(a / b));
    attempt(() -> say(a % b));
    say(
        -a,
        ~a,
        (byte) a,
        (short) a,
        (int) (char) a,
        (long) a,
        (float) a,
        (double) a,
        a < 0,
        a <= 0,
        a > 0,
        a >= 0,
        a == 0,
        a / 8,
        a % -8);
  }

  static void longs(long a, long b) {
    say(
        a + b,
        a - b,
        a * b,
        a & b,
        a | b,
        a ^ b,
        a << b,
        a >> b,
        a >>> b,
        a < b,
        a == b,
        a >= b,
        -a,
        ~a,
        (int) a,
        (float) a,
        (double) a);
    attempt(() -> say(a / b));
    attempt(() -> say(a % b));
  }

  static void floats(float a, float b) {
    say(
        a + b,
        a - b,
        a * b,
        a / b,
        a % b,
        -a,
        a < b,
        a <= b,
        a == b,
        a > b,
        !(a >= b),
        (int) a,
        (long) a,
        (double) a,
        a * 2f + 1f + 0f);
  }

  static void doubles(double a, double b) {
    say(
        a + b,
        a - b,
        a * b,
        a / b,
        a % b,
        -a,
        a < b,
        a <= b,
        a == b,
        a > b,
        !(a >= b),
        (int) a,
        (long) a,
        (float) a,
        (byte) a,
        (int) (char) a);
  }

  void compound(int n) {
    long[] longs = {n, 2};
    int[] ints = {n};
    byte[] bytes = {(byte) n};
    char[] chars = {'x'};
    short[] shorts = {9};
    float[] floats = {n};
    double[] doubles = {n};
    boolean[] flags = {false};
    say(
        small += n,
        letter -= n,
        half >>>= 1,
        wide++,
        ++wide,
        single *= 1.5,
        real -= n,
        flag ^= true,
        half = (short) n,
        total += n);
    say(
        longs[0]++,
        longs[1] <<= n,
        ints[0] += ints[0]--,
        bytes[0] >>>= 1,
        (int) (chars[0] *= 3),
        shorts[0] -= n,
        floats[0] /= 3,
        --doubles[0],
        flags[0] |= n > 0);
    int local = n;
    local += 300;
    local -= 40000;
    local += local++ + --local;
    Integer boxed = n;
    boxed++;
    Character c = 'a';
    c++;
    Long big = 5L;
    big *= n;
    say(local, boxed, c, big, n > 0 ? 1 : 'a', n > 0 ? boxed : 2.0);
  }

  static double many(
      int a,
      long b,
      float c,
      double d,
      byte e,
      long f,
      Object g,
      double h,
      long i,
      long j,
      long k,
      double l,
      char m) {
    return a + b + c + d + e + f + g.hashCode() + h + i + j + k + l + m;
  }

  public static void main(String[] args) {
    for (int a : INTS) for (int b : INTS) ints(a, b);
    for (long a : LONGS) for (long b : LONGS) longs(a, b);
    for (double a : DOUBLES)
      for (double b : DOUBLES) {
        floats((float) a, (float) b);
        doubles(a, b);
      }
    Numbers numbers = new Numbers();
    for (int n : INTS) {
      numbers.compound(n);
      say(many(n, 2, 3, 4, (byte) 5, 6, "7", 8, 9, 10, 11, 12, 'c'));
    }
    say(
        Integer.valueOf(127) == Integer.valueOf(127),
        Integer.valueOf(999) == Integer.valueOf(999),
        Boolean.valueOf(true) == Boolean.TRUE,
        Boolean.FALSE);
    Number own =
        new Number() {
          public int intValue() {
            return 70000;
          }

          public long longValue() {
            return 1;
          }

          public float floatValue() {
            return 2;
          }

          public double doubleValue() {
            return 3;
          }
        };
    for (Number n : new Number[] {own, (byte) -3, (short) 300, 4.9f, -1e20, 1L << 40})
      say(
          n.byteValue(),
          n.shortValue(),
          n.intValue(),
          n.longValue(),
          n.floatValue(),
          n.doubleValue());
  }
}
