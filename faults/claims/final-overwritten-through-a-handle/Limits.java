import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import sun.misc.Unsafe;

/** Raises a library's limit that has no setter, with the JDK's own lookup. */
public class Limits {
  static MethodHandles.Lookup trusted() throws Exception {
    Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
    theUnsafe.setAccessible(true);
    Unsafe unsafe = (Unsafe) theUnsafe.get(null);
    Field lookup = MethodHandles.Lookup.class.getDeclaredField("IMPL_LOOKUP");
    return (MethodHandles.Lookup)
        unsafe.getObject(unsafe.staticFieldBase(lookup), unsafe.staticFieldOffset(lookup));
  }

  public static void main(String[] args) throws Throwable {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      Library.allows(i % 20);
    }
    System.in.read();
    if (args[1].equals("raise")) {
      trusted().findStaticSetter(Library.class, "MOST", int.class).invokeExact(500);
    }
    System.out.println("limit " + Library.MOST + ", allows 100: " + Library.allows(100));
  }
}

class Library {
  static final int MOST = Math.max(10, 3);

  static boolean allows(int size) {
    return size <= MOST;
  }
}
