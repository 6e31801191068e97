import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/** Calls a static method whose name and descriptor a later interface of its class has too. */
public class Shop {
  static final MethodHandle TOTAL = total();

  static MethodHandle total() {
    try {
      return MethodHandles.lookup()
          .findStatic(Till.class, "total", MethodType.methodType(int.class, int.class));
    } catch (ReflectiveOperationException e) {
      throw new AssertionError(e);
    }
  }

  static int byHandle(int cents) throws Throwable {
    return (int) TOTAL.invokeExact(cents);
  }

  static int byName(int cents) {
    return Till.total(cents);
  }

  public static void main(String[] args) throws Throwable {
    int calls = Integer.parseInt(args[0]);
    for (int i = 0; i < calls; i++) {
      byHandle(i);
      byName(i);
    }
    System.in.read();
    System.out.println(byName(100) + " " + Till.total(100));
    System.out.println(byHandle(100));
  }
}

interface Priced {}

class Till implements Priced {
  static int total(int cents) {
    return cents + 19;
  }
}
