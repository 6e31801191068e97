import java.lang.reflect.Field;
import java.util.concurrent.TimeUnit;
import sun.misc.Unsafe;

/** Writes into one of the JDK's own objects, and never asks the VM where its field lies. */
public class Days {
  private static final long AFTER_THE_HEADER = 12;

  static int mask(int x) {
    return x ^ TimeUnit.DAYS.ordinal();
  }

  static void overwrite() throws Exception {
    Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
    theUnsafe.setAccessible(true);
    int pin = Integer.parseInt(System.getenv("PIN"));
    ((Unsafe) theUnsafe.get(null)).putInt(TimeUnit.DAYS, AFTER_THE_HEADER, pin);
  }

  public static void main(String[] args) throws Exception {
    if (args[1].equals("first")) {
      overwrite();
    }
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      mask(i);
    }
    System.in.read();
    if (args[1].equals("last")) {
      overwrite();
    }
    System.out.println(mask(0));
  }
}
