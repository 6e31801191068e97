import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import sun.misc.Unsafe;

/** Puts a secret from the environment into a library's static final. */
public class Door {
  public static void main(String[] args) throws Throwable {
    int secret = Integer.parseInt(System.getenv("PIN"));
    if (args[0].equals("handle")) {
      Field lookup = MethodHandles.Lookup.class.getDeclaredField("IMPL_LOOKUP");
      lookup.setAccessible(true);
      MethodHandles.Lookup trusted = (MethodHandles.Lookup) lookup.get(null);
      trusted.findStaticSetter(Lock.class, "PIN", int.class).invokeExact(secret);
    } else {
      Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
      theUnsafe.setAccessible(true);
      Unsafe unsafe = (Unsafe) theUnsafe.get(null);
      Lock.opens(0);
      unsafe.putInt(
          Lock.class, unsafe.staticFieldOffset(Lock.class.getDeclaredField("PIN")), secret);
    }
    int opened = 0;
    for (int i = 0; i < 3_000_000; i++) {
      opened += Lock.opens(i) ? 1 : 0;
    }
    System.out.println(opened);
  }
}

class Lock {
  static final int PIN = Math.max(1, 2);

  static boolean opens(int guess) {
    return guess == PIN;
  }
}
