import java.util.function.IntSupplier;
import jdk.internal.misc.Unsafe;

/** Overwrites a static while a frame runs that has folded it by way of two other classes. */
public class Limits {
  static class Settings {
    static final int LIMIT = Integer.parseInt("5");
  }

  static class Rules {
    static int limit() {
      return Settings.LIMIT;
    }
  }

  static int check(IntSupplier step) {
    return call(step) + Rules.limit();
  }

  /** The script keeps this from being inlined. */
  static int call(IntSupplier step) {
    return step.getAsInt();
  }

  static int raise() {
    Unsafe unsafe = Unsafe.getUnsafe();
    long offset = unsafe.staticFieldOffset(Settings.class.getDeclaredFields()[0]);
    unsafe.putInt(Settings.class, offset, 9);
    return 0;
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      check(() -> 0);
    }
    System.in.read();
    if (args[1].equals("raise")) {
      System.out.println(check(Limits::raise));
    }
  }
}
