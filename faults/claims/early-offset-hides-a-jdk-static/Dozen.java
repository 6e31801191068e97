import java.lang.reflect.Field;
import java.math.BigInteger;
import sun.misc.Unsafe;

/** Asks the VM where a static final of the JDK's lies, at its start or later, and overwrites it. */
public class Dozen {
  static Unsafe unsafe;
  static long offset;

  static Object unit() {
    return BigInteger.TEN;
  }

  static void locate() throws Exception {
    Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
    theUnsafe.setAccessible(true);
    unsafe = (Unsafe) theUnsafe.get(null);
    offset = unsafe.staticFieldOffset(BigInteger.class.getDeclaredField("TEN"));
  }

  public static void main(String[] args) throws Exception {
    if (args[1].equals("early")) {
      locate();
    }
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      unit();
    }
    System.in.read();
    if (args[1].equals("late")) {
      locate();
    }
    if (unsafe != null) {
      unsafe.putObjectVolatile(BigInteger.class, offset, BigInteger.valueOf(12));
    }
    System.out.println(unit());
  }
}
