/** Divides by each of 64 numbers in turn. */
public class Shares {
  static int share(int amount, int parts) {
    try {
      return Integer.divideUnsigned(amount, parts);
    } catch (ArithmeticException e) {
      return 0;
    }
  }

  /** Takes the least divisor. */
  public static void main(String[] args) throws Exception {
    int least = Integer.parseInt(args[0]);
    long sum = share(1, 1) + share(2, 1) + share(3, 1);
    System.in.read();
    for (int round = 0; round < 100; round++) {
      for (int i = 0; i < 20_000; i++) {
        sum += share(i, least + (i & 63));
      }
      Thread.sleep(50);
    }
    System.out.println(sum);
  }
}
