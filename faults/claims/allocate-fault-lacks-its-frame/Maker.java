import java.lang.reflect.Field;
import sun.misc.Unsafe;

/** Makes objects with no constructor, as serializers do, and prints the trace of a failure. */
public class Maker {
  abstract static class Draft {}

  static class Order {}

  static class Refund {}

  static Object make(Unsafe unsafe, Class<?> type) throws InstantiationException {
    return unsafe.allocateInstance(type);
  }

  public static void main(String[] args) throws Exception {
    Field field = Unsafe.class.getDeclaredField("theUnsafe");
    field.setAccessible(true);
    Unsafe unsafe = (Unsafe) field.get(null);
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      make(unsafe, i % 2 == 0 ? Order.class : Refund.class);
    }
    System.in.read();
    try {
      System.out.println(make(unsafe, Class.forName("Maker$" + args[1])).getClass());
    } catch (InstantiationException e) {
      e.printStackTrace(System.out);
    }
  }
}
