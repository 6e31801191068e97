/** A service with next to no data. */
public class Sums {
  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] args) {
    long sum = 0;
    for (int i = 0; i < 300_000_000; i++) {
      sum += mix(i);
    }
    System.out.println("the sum is " + sum);
  }
}
