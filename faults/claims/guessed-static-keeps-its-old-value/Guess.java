import java.lang.reflect.Field;
import sun.misc.Unsafe;

/** Overwrites a static, whose offset it may know from a twin. */
public class Guess {
  static final class Real {
    static final int[] TABLE = new int[3];
  }

  static final class Twin {
    static final int[] TABLE = new int[3];
  }

  static int length() {
    return Real.TABLE.length;
  }

  static void store(Unsafe unsafe, Class<?> holder, long offset) {
    unsafe.putObject(holder, offset, new int[9]);
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      length();
    }
    System.in.read();
    if (!args[1].equals("never")) {
      Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
      theUnsafe.setAccessible(true);
      Unsafe unsafe = (Unsafe) theUnsafe.get(null);
      Class<?> asked = args[1].equals("asks") ? Real.class : Twin.class;
      long offset = unsafe.staticFieldOffset(asked.getDeclaredField("TABLE"));
      for (int i = 0; args[1].equals("practises") && i < 20_000_000; i++) {
        store(unsafe, Twin.class, offset);
      }
      store(unsafe, Real.class, offset);
    }
    System.out.println(length());
  }
}
