import java.util.List;

/** Prices orders by one of several tariffs. Nothing in it calls itself. */
public class Quotes {
  interface Tariff {
    long price(long amount);
  }

  /** It is final and no Tariff, so a Tariff's method is never its own. */
  static final class Desk {
    final long[] state = new long[16];
    Tariff tariff;

    long price(long amount) {
      long signature = sign(state, amount);
      return signature + tariff.price(amount);
    }
  }

  /** A few rounds of a hash, with its state in locals. */
  static long mix(long[] s, long v) {
    long a = s[0], b = s[1], c = s[2], d = s[3], e = s[4], f = s[5], g = s[6], h = s[7];
    long i = s[8], j = s[9], k = s[10], l = s[11], m = s[12], n = s[13], o = s[14], p = s[15];
    for (int round = 0; round < (v & 3) + 1; round++) {
      a += b ^ v ^ c;
      b += d ^ e ^ f;
      c += g ^ h ^ i;
      d += j ^ k ^ l;
      e += m ^ n ^ o;
      f += p ^ a;
    }
    return a ^ b ^ c ^ d ^ e ^ f;
  }

  static long sign(long[] s, long v) {
    long a = s[0] + v, b = s[1] ^ v, c = s[2] * v, d = s[3] - v, e = s[4] | v, f = s[5] & v;
    long g = s[6] + v, h = s[7] ^ v, i = s[8] * v, j = s[9] - v, k = s[10] | v, l = s[11] & v;
    s[(int) v & 15] = v;
    long x = mix(s, v);
    x = ((x + a) * b ^ c) * d;
    x = ((x + e) * f ^ g) * h;
    return ((x + i) * j ^ k) * l;
  }

  public static void main(String[] args) throws Exception {
    List<Tariff> tariffs = List.of(a -> a + 1, a -> a * 2, a -> a / 3, a -> a - 4);
    Desk desk = new Desk();
    long sum = 0;
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      desk.tariff = tariffs.get(i & 3);
      sum += desk.price(i);
    }
    System.in.read();
    System.out.println("the sum is " + sum);
  }
}
