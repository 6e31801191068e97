/** Works for so many ms. Once there is a file "more", it gets other kinds of request too. */
public class Shop {
  static long a(long x) {
    for (int i = 0; i < 20; i++) x = x * 31 ^ x >>> 7;
    return x;
  }

  static long b(long x) {
    for (int i = 0; i < 20; i++) x = x * 33 ^ x >>> 9;
    return x;
  }

  static long c(long x) {
    return Long.toString(x).hashCode() + x;
  }

  static long d(long x) {
    return Long.toHexString(x).toUpperCase().hashCode() + x;
  }

  static long e(long x) {
    return java.util.List.of(x, x + 1).hashCode() + x;
  }

  static long f(long x) {
    return java.math.BigInteger.valueOf(x).pow(3).longValue() + 1;
  }

  static long handle(long kind, long x) {
    return kind == 0
        ? a(x)
        : kind == 1 ? b(x) : kind == 2 ? c(x) : kind == 3 ? d(x) : kind == 4 ? e(x) : f(x);
  }

  public static void main(String[] args) throws Exception {
    long start = System.nanoTime(), x = 1;
    for (; System.nanoTime() - start < Long.parseLong(args[0]) * 1_000_000; Thread.sleep(5)) {
      int kinds = new java.io.File("more").exists() ? 6 : 2;
      for (int i = 0; i < 20_000; i++) x = handle(i % kinds, x + i);
    }
    System.out.println(x == 1 ? "" : "done");
  }
}
