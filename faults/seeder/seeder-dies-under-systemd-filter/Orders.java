import java.util.*;

/** Prices three orders, waits for the end of its input, and prices many. */
public class Orders {
  static final Map<String, Integer> PRICES = new HashMap<>();

  static long price(int order) {
    long total = 0;
    for (int line = 0; line < 4; line++)
      total += PRICES.get("item" + (order + line) % 50) * (line + 1L);
    return total;
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0; i < 50; i++) PRICES.put("item" + i, 100 + 7 * i);
    long sum = price(1) + price(2) + price(3);
    System.in.read();
    for (int i = 0; i < 1_000_000; i++) sum += price(i);
    System.out.println(sum);
  }
}
