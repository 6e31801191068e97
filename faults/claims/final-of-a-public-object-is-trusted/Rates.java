import java.lang.reflect.Field;
import sun.misc.Unsafe;

/** Writes into a record, and never asks the VM where its field lies. */
public class Rates {
  record Rate(int percent) {}

  private static final long AFTER_THE_HEADER = 12;
  static final Rate RATE = new Rate(5);

  static int percent() {
    return RATE.percent();
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      percent();
    }
    System.in.read();
    if (args[1].equals("raise")) {
      Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
      theUnsafe.setAccessible(true);
      ((Unsafe) theUnsafe.get(null)).putInt(RATE, AFTER_THE_HEADER, 9);
    }
    System.out.println(percent());
  }
}
