import java.lang.reflect.Field;
import sun.misc.Unsafe;

/**
 * Checks that a class can be made with no constructor, as a serializer does before it takes one.
 */
public class Plugins {
  static class Order {}

  abstract static class Draft {}

  static class Refund {
    static {
      System.out.println("Refund has registered itself");
    }
  }

  static boolean canMake(Unsafe unsafe, Class<?> type) {
    try {
      unsafe.allocateInstance(type);
      return true;
    } catch (InstantiationException e) {
      return false;
    }
  }

  public static void main(String[] args) throws Exception {
    Field field = Unsafe.class.getDeclaredField("theUnsafe");
    field.setAccessible(true);
    Unsafe unsafe = (Unsafe) field.get(null);
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      canMake(unsafe, Order.class);
    }
    System.in.read();
    if (args.length > 1) {
      System.out.println("can make a Draft: " + canMake(unsafe, Draft.class));
      System.out.println("can make a Refund: " + canMake(unsafe, Refund.class));
    }
  }
}
