import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.util.List;
import sun.misc.Unsafe;

/** Practises each kind of store on an array, and then aims it once at a class's first static. */
public class Shapes {
  interface Store {
    void into(Object object, long offset, Object value) throws Throwable;
  }

  static final class A {
    static final int[] TABLE = new int[3];

    static int length() {
      return TABLE.length;
    }
  }

  static final class B {
    static final int[] TABLE = new int[3];

    static int length() {
      return TABLE.length;
    }
  }

  static final class C {
    static final int[] TABLE = new int[3];

    static int length() {
      return TABLE.length;
    }
  }

  static final class D {
    static final int[] TABLE = new int[3];

    static int length() {
      return TABLE.length;
    }
  }

  static final class E {
    static final int[] TABLE = new int[3];

    static int length() {
      return TABLE.length;
    }
  }

  static final class F {
    static final int[] TABLE = new int[3];

    static int length() {
      return TABLE.length;
    }
  }

  static final class Twin {
    static final int[] TABLE = new int[3];
  }

  static final jdk.internal.misc.Unsafe INNER = jdk.internal.misc.Unsafe.getUnsafe();
  static final Unsafe OUTER;
  static final MethodHandle PUT;

  static {
    try {
      Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
      theUnsafe.setAccessible(true);
      OUTER = (Unsafe) theUnsafe.get(null);
      var type = methodType(void.class, Object.class, long.class, Object.class);
      PUT = MethodHandles.lookup().bind(INNER, "putReference", type);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  static final List<Store> STORES =
      List.of(
          (o, at, value) -> OUTER.putObject(o, at, value),
          (o, at, value) -> OUTER.putOrderedObject(o, at, value),
          (o, at, value) -> OUTER.getAndSetObject(o, at, value),
          (o, at, value) -> OUTER.compareAndSwapObject(o, at, OUTER.getObject(o, at), value),
          (o, at, value) -> INNER.compareAndSetReference(o, at, INNER.getReference(o, at), value),
          (o, at, value) -> {
            PUT.invokeExact(o, at, value);
          });

  static void practise(int calls, long offset) throws Throwable {
    Object[] room = new Object[100];
    for (int i = 0; i < calls; i++) {
      for (Store store : STORES) {
        store.into(room, offset, room);
      }
    }
  }

  /** Takes the calls of each reader, and those of each store before and after its input ends. */
  public static void main(String[] args) throws Throwable {
    long offset = OUTER.staticFieldOffset(Twin.class.getDeclaredField("TABLE"));
    practise(Integer.parseInt(args[1]), offset);
    System.out.println("practised");
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      int unused = A.length() + B.length() + C.length() + D.length() + E.length() + F.length();
    }
    System.in.read();
    if (args.length > 2) {
      practise(Integer.parseInt(args[2]), offset);
      List<Class<?>> holders = List.of(A.class, B.class, C.class, D.class, E.class, F.class);
      for (int i = 0; i < holders.size(); i++) {
        STORES.get(i).into(holders.get(i), offset, new int[9]);
      }
    }
    System.out.println(
        List.of(A.length(), B.length(), C.length(), D.length(), E.length(), F.length()));
  }
}
