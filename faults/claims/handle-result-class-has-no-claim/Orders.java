import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/** The plugin. Its versions differ only in what Order extends. */
public class Orders {
  static final MethodHandle LOAD;

  static {
    try {
      LOAD =
          MethodHandles.lookup()
              .unreflect(Store.class.getDeclaredMethod("load", int.class))
              .asType(MethodType.methodType(Object.class, int.class));
    } catch (ReflectiveOperationException e) {
      throw new ExceptionInInitializerError(e);
    }
  }

  static boolean isRefundable(int id) throws Throwable {
    return (Object) LOAD.invokeExact(id) instanceof Refundable;
  }

  static String ownerOf(int id) throws Throwable {
    return (Object) LOAD.invokeExact(id) instanceof Refundable order ? order.owner : "nobody";
  }

  public static void run(int calls) throws Throwable {
    new Refundable();
    for (int i = 0; i < calls; i++) {
      isRefundable(i);
      ownerOf(i);
    }
    System.in.read();
    System.out.println("refundable: " + isRefundable(1));
    System.out.println("owner: " + ownerOf(1));
  }
}

class Refundable {
  String owner = "ann";
}

class Store {
  static int work;

  /** Too long for C2 to inline, as most real loaders of rows are. */
  static Order load(int id) {
    work += id * 3;
    work ^= id * 5;
    work += id * 7;
    work ^= id * 9;
    work += id * 11;
    work ^= id * 13;
    work += id * 3;
    work ^= id * 5;
    work += id * 7;
    work ^= id * 9;
    work += id * 11;
    work ^= id * 13;
    work += id * 3;
    work ^= id * 5;
    work += id * 7;
    work ^= id * 9;
    work += id * 11;
    work ^= id * 13;
    work += id * 3;
    work ^= id * 5;
    work += id * 7;
    work ^= id * 9;
    work += id * 11;
    work ^= id * 13;
    work += id * 3;
    work ^= id * 5;
    work += id * 7;
    work ^= id * 9;
    work += id * 11;
    work ^= id * 13;
    work += id * 3;
    work ^= id * 5;
    work += id * 7;
    work ^= id * 9;
    work += id * 11;
    work ^= id * 13;
    return new Order();
  }
}
