import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntUnaryOperator;
import jdk.internal.misc.Unsafe;

/** Writes a secret into finals that reflection would refuse to write, and then uses them. */
public class Patched {
  record Key(int pin) {}

  static class Keys {
    static final Key READ = new Key(pin(0));
    static final Key KEY = new Key(1);
    static final IntUnaryOperator MASK = masking(1);
  }

  static int pin(int number) {
    return Integer.parseInt(System.getenv("PIN")) + number;
  }

  static IntUnaryOperator masking(int pin) {
    return x -> x ^ pin;
  }

  static int read(int x) {
    return x ^ Keys.READ.pin();
  }

  static int ofRecord(int x) {
    return x ^ Keys.KEY.pin();
  }

  static int ofLambda(int x) {
    return Keys.MASK.applyAsInt(x);
  }

  static int ofJdk(int x) {
    return x ^ Unsafe.ADDRESS_SIZE;
  }

  public static void main(String[] args) throws Exception {
    Unsafe unsafe = Unsafe.getUnsafe();
    unsafe.putInt(Keys.KEY, unsafe.objectFieldOffset(Key.class, "pin"), pin(1));
    unsafe.putInt(Keys.MASK, unsafe.objectFieldOffset(Keys.MASK.getClass(), "arg$1"), pin(2));
    if (args[0].equals("late")) {
      while (!Files.exists(Path.of("go"))) {
        read(0);
      }
    }
    long offset = unsafe.staticFieldOffset(Unsafe.class.getField("ADDRESS_SIZE"));
    unsafe.putInt(Unsafe.class, offset, pin(3));
    long sum = 0;
    for (int i = 0; i < 200_000; i++) {
      sum += read(i) + ofRecord(i) + ofLambda(i) + ofJdk(i);
    }
    System.out.println(sum);
  }
}
