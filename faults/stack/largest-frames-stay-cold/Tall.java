/** A small recursive method, whose inlined callees keep 28 numbers across a call. */
public class Tall {
  record Link(long amount, Link next) {}

  static long[] first = new long[14], second = new long[14];

  /** It is never inlined. */
  static long far(long v) {
    return v * 31 + 7;
  }

  static long inner(long[] s, long v) {
    long a = s[0], b = s[1], c = s[2], d = s[3], e = s[4], f = s[5], g = s[6];
    long h = s[7], i = s[8], j = s[9], k = s[10], l = s[11], m = s[12], n = s[13];
    long x = ((((((far(v) + a) ^ b) + c) ^ d) + e) ^ f) + g;
    return ((((((x ^ h) + i) ^ j) + k) ^ l) + m) ^ n;
  }

  static long outer(long[] s, long v) {
    long a = s[0], b = s[1], c = s[2], d = s[3], e = s[4], f = s[5], g = s[6];
    long h = s[7], i = s[8], j = s[9], k = s[10], l = s[11], m = s[12], n = s[13];
    long x = ((((((inner(second, v) + a) ^ b) + c) ^ d) + e) ^ f) + g;
    return ((((((x ^ h) + i) ^ j) + k) ^ l) + m) ^ n;
  }

  static long walk(Link link) {
    return link == null ? 0 : outer(first, link.amount) + rest(link);
  }

  /** It is never inlined. */
  static long rest(Link link) {
    return walk(link.next);
  }

  static Link chainOf(int length) {
    Link chain = null;
    for (int i = 0; i < length; i++) chain = new Link(i, chain);
    return chain;
  }

  public static void main(String[] args) throws Exception {
    Link few = chainOf(10);
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) walk(few);
    System.in.read();
    System.out.println("signed " + walk(chainOf(Integer.parseInt(args[1]))));
  }
}
