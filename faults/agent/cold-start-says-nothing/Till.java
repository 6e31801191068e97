public class Till {
  static int price(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  static long basket(int n) {
    long sum = 0;
    for (int i = 0; i < 20; i++) sum += price(n + i) + Integer.toString(n + i).hashCode();
    return sum;
  }

  /** Calls its hot method a few times, waits for its input to end, and then works. */
  public static void main(String[] a) throws Throwable {
    long sum = 0;
    for (int i = 0; i < 5; i++) sum += basket(i);
    System.in.read();
    for (int i = 0; i < 400_000; i++) sum += basket(i);
    System.out.println(sum);
  }
}
