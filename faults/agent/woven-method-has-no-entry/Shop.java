/** Sells a little, waits for the end of its input, and sells some more. */
public class Shop {
  static int sell(int amount) {
    return Till.price(amount) + 1;
  }

  public static void main(String[] args) throws Exception {
    long sum = sell(1) + sell(2) + sell(3);
    System.in.read();
    for (int i = 0; i < Integer.parseInt(args[0]); i++) {
      sum += sell(i);
    }
    System.out.println(sum + " in " + Tracer.spans + " spans");
  }
}
