import java.util.*;
import java.util.function.IntUnaryOperator;

/**
 * Hot code with each kind of profile. The next release has another fee, and meets no rare class.
 */
public class Till {
  static final int RATE = Integer.getInteger("rate", 3);
  static final IntUnaryOperator ROUND = cents -> cents / 5 * 5;
  static final Item[] ITEMS = {new Book(), new Pen(), new Book(), new Lamp()};
  static final Collection<?>[] SHELVES = {new ArrayList<>(), new HashSet<>()};

  interface Item {
    int price(int i);
  }

  static class Book implements Item {
    public int price(int i) {
      return i % 7 == 0 ? 1 : 20;
    }
  }

  static class Pen implements Item {
    public int price(int i) {
      return i % 3 == 0 ? 2 : 3;
    }
  }

  static class Lamp extends Pen {
    public int price(int i) {
      return super.price(i) * RATE;
    }
  }

  public static class Heirloom implements Item {
    public int price(int i) {
      return i % 2 == 0 ? 9 : 8;
    }
  }

  public static int stockRarities(int i) throws Exception {
    ITEMS[2] = (Item) Class.forName("Till$Heirloom").getConstructor().newInstance();
    SHELVES[1] =
        (Collection<?>)
            Class.forName("java.util.concurrent.ConcurrentSkipListSet")
                .getConstructor()
                .newInstance();
    return i;
  }

  static int fee(int cents) {
    return cents % 4 == 0 ? /*or 12*/ 11 : 1;
  }

  static int discount(int cents) {
    return cents % 3 == 0 ? 2 : cents > 40 ? 5 : 0;
  }

  static int tax(int i) {
    switch (i % 6) {
      case 0:
        return 7;
      case 1:
        return 19;
      case 4:
        return SHELVES[i / 6 % 2].size();
      default:
        try {
          return Integer.parseInt(i % 50 == 2 ? "x" : "4");
        } catch (NumberFormatException e) {
          return -1;
        }
    }
  }

  public static String total(int i) {
    int sum = 0;
    for (int k = 0; k < 1 + i % 4; k++) {
      Object item = i % 9 == 0 ? null : ITEMS[(i + k) % 4];
      sum += item instanceof Pen pen ? pen.price(k) : item == null ? 0 : ((Item) item).price(i);
    }
    return "total " + ROUND.applyAsInt(sum + fee(sum) - discount(sum) + tax(i));
  }
}
