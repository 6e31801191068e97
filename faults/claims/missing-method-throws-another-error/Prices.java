import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/** Calls an interface on classes that were compiled before it had the method. */
public class Prices {
  static final MethodHandle PRICE;

  static {
    try {
      PRICE =
          MethodHandles.lookup().findVirtual(Item.class, "price", MethodType.methodType(int.class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  static int ask(Item item, int way) throws Throwable {
    return way == 0 ? item.price() : way == 1 ? item.tax() : (int) PRICE.invokeExact(item);
  }

  public static void main(String[] args) throws Throwable {
    Item old = (Item) Class.forName("Old").getDeclaredConstructor().newInstance();
    Item[] items = {new Pen(), new Cup(), new Hat(), new Map()};
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      ask(items[i % 4], i % 3);
    }
    // The seeder's code claims the form that a busy handle gets.
    for (int i = 0; i < 150; i++) {
      int unused = (int) PRICE.invokeExact(items[i % 4]);
    }
    System.in.read();
    for (int way = 0; way < 3; way++) {
      try {
        System.out.println(ask(args.length > 1 ? old : items[0], way));
      } catch (IncompatibleClassChangeError e) {
        System.out.println(e + " in " + e.getStackTrace()[0].getMethodName());
      }
    }
  }
}

interface Item {
  int price();

  default int tax() {
    return 1;
  }
}

interface Gift {
  default int tax() {
    return 0;
  }
}

class Pen implements Item {
  public int price() {
    return 1;
  }

  public int tax() {
    return 2;
  }
}

class Cup implements Item {
  public int price() {
    return 2;
  }

  public int tax() {
    return 3;
  }
}

class Hat implements Item {
  public int price() {
    return 3;
  }
}

class Map implements Item {
  public int price() {
    return 4;
  }
}
