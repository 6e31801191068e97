import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;

/**
 * Reaches members by reflection, as a mapping library does. Each converts one argument, since the
 * JDK orders several by their hash codes.
 */
public class Mapper {
  public interface Priced {
    long price();
  }

  public static class Item implements Priced {
    private int cents;
    private int spare;

    Item(int cents) {
      this.cents = cents;
    }

    @Override
    public long price() {
      return 100_000L / cents;
    }

    static long price(long count) {
      return 7 - count;
    }
  }

  static Constructor<Item> make;
  static Method price, overload;
  static Field cents, spare;

  static long handle(Object amount, Object count) throws Exception {
    Item item = make.newInstance(amount);
    spare.set(item, cents.get(item));
    return (Long) price.invoke(item) + 3 * (Long) overload.invoke(null, count) + item.spare;
  }

  public static void main(String[] args) throws Exception {
    make = Item.class.getDeclaredConstructor(int.class);
    price = Priced.class.getMethod("price");
    overload = Item.class.getDeclaredMethod("price", long.class);
    cents = Item.class.getDeclaredField("cents");
    spare = Item.class.getDeclaredField("spare");
    cents.setAccessible(true);
    spare.setAccessible(true);
    long sum = 0;
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      sum += handle(i + 1, 1 + i % 7);
    }
    System.in.read();
    System.out.println(sum + " " + handle(250, 3));
    Object[][] odd = {{(short) 5, 'a'}, {0, 1}, {"x", 1}, {1, null}, {1, 2L}};
    for (Object[] request : odd) {
      try {
        System.out.println(handle(request[0], request[1]));
      } catch (Exception e) {
        Throwable cause = e.getCause() == null ? e : e.getCause();
        System.out.println(e + " " + cause + " " + Arrays.toString(cause.getStackTrace()));
      }
    }
  }
}
