import java.lang.reflect.Field;
import sun.misc.Unsafe;

/** Overwrites folded offsets with a float, a double and a single byte. */
public class Widths {
  static final Unsafe UNSAFE;

  static {
    try {
      Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
      theUnsafe.setAccessible(true);
      UNSAFE = (Unsafe) theUnsafe.get(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  static final class A {
    static final int BASE = UNSAFE.arrayBaseOffset(int[].class);

    static int base() {
      return BASE;
    }
  }

  static final class B {
    static final int BASE = UNSAFE.arrayBaseOffset(int[].class);

    static int base() {
      return BASE;
    }
  }

  static final class C {
    static int before;
    static final int BASE = UNSAFE.arrayBaseOffset(int[].class);

    static int base() {
      return BASE;
    }
  }

  static final class Twin {
    static int first;
  }

  public static void main(String[] args) throws Exception {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      int unused = A.base() + B.base() + C.base();
    }
    System.in.read();
    if (args.length > 1) {
      long offset = UNSAFE.staticFieldOffset(Twin.class.getDeclaredField("first"));
      UNSAFE.putFloat(A.class, offset, 1.5f);
      UNSAFE.putByte(B.class, offset + 1, (byte) 1);
      UNSAFE.putDouble(C.class, offset, 1.5);
    }
    System.out.println(A.base() + " " + B.base() + " " + C.base());
  }
}
