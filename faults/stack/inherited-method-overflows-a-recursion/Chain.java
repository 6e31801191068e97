/** Signs a chain of records by recursion. The work of a step is in methods of its own. */
public class Chain {
  interface Link {
    long walk();
  }

  /** It gives its subclasses the method, but does not name the interface. */
  static class Step {
    long amount;
    Link next;

    public long walk() {
      return sign(STATE, amount) + (next == null ? 0 : next.walk());
    }
  }

  static class Payment extends Step implements Link {
    Payment(long amount, Link next) {
      this.amount = amount;
      this.next = next;
    }
  }

  static final long[] STATE = new long[16];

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

  static Link chainOf(int length) {
    Link chain = null;
    for (int i = 0; i < length; i++) {
      chain = new Payment(i, chain);
    }
    return chain;
  }

  public static void main(String[] args) throws Exception {
    Link few = chainOf(10);
    Link many = chainOf(Integer.parseInt(args[1]));
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      few.walk();
    }
    System.in.read();
    try {
      System.out.println("signed " + many.walk());
    } catch (StackOverflowError e) {
      System.out.println("the stack overflowed");
    }
  }
}
