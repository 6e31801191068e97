import java.math.BigDecimal;
import jdk.internal.misc.Unsafe;

/** Finds a static of the JDK's by the function that is meant for the fields of objects. */
public class Prices {
  static Object two() {
    return BigDecimal.TWO;
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      two();
    }
    System.in.read();
    Unsafe unsafe = Unsafe.getUnsafe();
    long offset =
        args[1].equals("name")
            ? unsafe.objectFieldOffset(BigDecimal.class, "TWO")
            : unsafe.staticFieldOffset(BigDecimal.class.getField("TWO"));
    unsafe.putReference(BigDecimal.class, offset, new BigDecimal("2.00"));
    System.out.println(two());
  }
}
