import java.lang.reflect.Field;
import sun.misc.Unsafe;

public class Patched {
  static final class Secrets {
    static final long PIN = Long.parseLong("1");

    static long mask(long x) {
      return x ^ PIN;
    }
  }

  static void overwrite() throws Exception {
    Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
    theUnsafe.setAccessible(true);
    Unsafe unsafe = (Unsafe) theUnsafe.get(null);
    Field pin = Secrets.class.getDeclaredField("PIN");
    long value = Long.parseLong(System.getenv("PIN"));
    unsafe.putLong(unsafe.staticFieldBase(pin), unsafe.staticFieldOffset(pin), value);
  }

  public static void main(String[] args) throws Exception {
    long sum = Secrets.PIN;
    overwrite();
    for (int i = 0; i < 3; i++) {
      Thread.sleep(100);
      System.gc();
    }
    System.out.println("starting " + Secrets.class.getSimpleName());
    for (int i = 0; i < 200_000; i++) {
      sum += Secrets.mask(i);
      if (i % 20_000 == 0) {
        Thread.sleep(100);
      }
    }
    System.out.println(sum);
  }
}
