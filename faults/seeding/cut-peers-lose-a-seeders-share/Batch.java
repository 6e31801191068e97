/** Waits for its input file, works for a moment, and ends well. */
public class Batch {
  static long price(long x) {
    return (x * 31 + 7) ^ (x >>> 7);
  }

  public static void main(String[] a) throws Exception {
    while (!new java.io.File(a[0]).exists()) Thread.sleep(100);
    long sum = 0;
    for (int i = 0; i < 50_000_000; i++) sum += price(sum + i);
    System.out.println(sum == 1 ? "" : "done");
  }
}
