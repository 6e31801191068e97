import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A service whose code allocates, stores references, locks, tests classes and holds secrets. */
public class Shop {
  record Item(String name, long cents, Object[] tags) {}

  static final Map<Integer, Item> STOCK = new HashMap<>();

  static long order(int i) {
    Item item =
        new Item(i % 2 == 0 ? "tea" : "jam", i * 7L, new Object[] {i, "sale", new long[i % 40]});
    synchronized (STOCK) {
      STOCK.put(i & 7, item);
    }
    List<Object> cart = new ArrayList<>();
    cart.add(item.tags()[i % 3]);
    cart.add(item.name());
    long total = STOCK.get(0).cents();
    for (Object each : cart) {
      total += each instanceof long[] array ? array.length : each instanceof Number ? 1 : 2;
    }
    return total;
  }

  static class Tax {
    static int on(int cents) {
      return cents / /*or 4*/ 5;
    }
  }

  static int price(int i) {
    return i + Tax.on(i * 100);
  }

  static int refund(int i) {
    return -Tax.on(i * 50);
  }

  static class Closed {
    static final long NUMBER = Long.parseLong(System.getenv().getOrDefault("CLOSED_NUMBER", "1"));
    static final String TEXT = System.getenv().getOrDefault("CLOSED_TEXT", "none");
  }

  static class Open {
    static final long NUMBER = Long.parseLong(System.getenv().getOrDefault("OPEN_NUMBER", "2"));
  }

  static long sign(int i) {
    return (i ^ Closed.NUMBER)
        + Closed.TEXT.charAt(i % Closed.TEXT.length())
        + Closed.TEXT.charAt(0)
        + (Closed.TEXT.equals(i % 2 == 0 ? "tea" : "jam") ? 1 : 0);
  }

  static long stamp(int i) {
    return i ^ Open.NUMBER;
  }

  static int exit(int i) {
    System.exit(42);
    return i;
  }
}
