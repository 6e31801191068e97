package fleetwarm.hotspot.wire;

import org.jspecify.annotations.Nullable;

/**
 * The function of RFC 7748. The JDK's own would start two dozen classes on our thread, {@code
 * BigInteger} among them. No branch and no index depends on the scalar.
 *
 * <p>A number modulo 2^255 - 19 is 16 signed digits of about 16 bits, the lowest first.
 */
final class X25519 {
  private static final int DIGITS = 16;
  private static final int BITS = 16;
  private static final int MASK = 0xFFFF;
  private static final int TOP_BIT = 254;

  /** What 2^256 comes to. */
  private static final int WRAP = 38;

  private static final int A24 = 121_665;

  private X25519() {}

  /** Returns null if the point is of small order. */
  static byte @Nullable [] multiply(byte[] scalar, byte[] point) {
    long[] x1 = decode(point);
    long[] x2 = of(1);
    long[] z2 = of(0);
    long[] x3 = x1.clone();
    long[] z3 = of(1);
    for (int at = TOP_BIT; at >= 0; at--) {
      int bit = at == TOP_BIT ? 1 : at < 3 ? 0 : (scalar[at >> 3] >> (at & 7)) & 1;
      swapIf(bit, x2, x3);
      swapIf(bit, z2, z3);
      long[] a = add(x2, 1, z2);
      long[] b = add(x2, -1, z2);
      long[] da = times(add(x3, -1, z3), a);
      long[] cb = times(add(x3, 1, z3), b);
      long[] aa = square(a);
      long[] bb = square(b);
      long[] e = add(aa, -1, bb);
      x3 = square(add(da, 1, cb));
      z3 = times(x1, square(add(da, -1, cb)));
      x2 = times(aa, bb);
      z2 = times(e, carry(add(aa, A24, e)));
      swapIf(bit, x2, x3);
      swapIf(bit, z2, z3);
    }
    byte[] product = encode(times(x2, invert(z2)));
    int bits = 0;
    for (byte each : product) {
      bits |= each;
    }
    return bits == 0 ? null : product;
  }

  private static long[] of(int digit) {
    long[] number = new long[DIGITS];
    number[0] = digit;
    return number;
  }

  /** Gives a + factor * b, with no carry. */
  private static long[] add(long[] a, long factor, long[] b) {
    long[] sum = new long[DIGITS];
    for (int i = 0; i < DIGITS; i++) {
      sum[i] = a[i] + factor * b[i];
    }
    return sum;
  }

  private static long[] square(long[] a) {
    return times(a, a);
  }

  /** Digits of up to 24 bits cannot overflow. */
  private static long[] times(long[] a, long[] b) {
    long[] product = new long[DIGITS];
    for (int i = 0; i < DIGITS; i++) {
      long low = 0;
      long high = 0;
      for (int j = 0; j <= i; j++) {
        low += a[j] * b[i - j];
      }
      for (int j = i + 1; j < DIGITS; j++) {
        high += a[j] * b[DIGITS + i - j];
      }
      product[i] = low + WRAP * high;
    }
    return carry(carry(product));
  }

  /** In place. All digits but the lowest then have 16 bits. */
  private static long[] carry(long[] number) {
    long over = spill(number);
    number[0] += WRAP * over;
    return number;
  }

  /** Leaves 16 bits in each digit, and gives what did not fit. */
  private static long spill(long[] number) {
    long over = 0;
    for (int i = 0; i < DIGITS; i++) {
      over += number[i];
      number[i] = over & MASK;
      over >>= BITS;
    }
    return over;
  }

  /** Raises it to the modulus less 2, whose bits are all set but for two. */
  private static long[] invert(long[] number) {
    long[] power = number;
    for (int at = TOP_BIT - 1; at >= 0; at--) {
      power = at == 2 || at == 4 ? square(power) : times(square(power), number);
    }
    return power;
  }

  private static void swapIf(long bit, long[] a, long[] b) {
    for (int i = 0; i < DIGITS; i++) {
      long difference = -bit & (a[i] ^ b[i]);
      a[i] ^= difference;
      b[i] ^= difference;
    }
  }

  private static long[] decode(byte[] bytes) {
    long[] number = new long[DIGITS];
    for (int i = 0; i < DIGITS; i++) {
      number[i] = (bytes[2 * i] & 0xFF) | (bytes[2 * i + 1] & 0xFF) << Byte.SIZE;
    }
    number[DIGITS - 1] &= MASK >> 1;
    return number;
  }

  private static byte[] encode(long[] product) {
    long[] number = carry(carry(product));
    // It is below 2^256 now, which is a little over twice the modulus.
    for (int round = 0; round < 2; round++) {
      long[] less = add(number, 19, of(1));
      less[DIGITS - 1] -= 1 << (BITS - 1);
      swapIf(1 + spill(less), number, less);
    }
    byte[] bytes = new byte[2 * DIGITS];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (number[i >> 1] >> (Byte.SIZE * (i & 1)));
    }
    return bytes;
  }
}
