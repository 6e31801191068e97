/** Prices so many items for each argument, and waits for a byte between them. */
public class Till {
  static int price(int item) {
    int net = item * 31 + (item >>> 3) + (item >>> 5) + (item >>> 7);
    return net + net / 5 + (net & 7) + (net & 48) + net % 11;
  }

  public static void main(String[] args) throws Exception {
    for (String items : args) {
      long sum = 0;
      for (int item = Integer.parseInt(items); item > 0; item--) sum += price(item);
      System.out.println(sum);
      System.in.read();
    }
  }
}
