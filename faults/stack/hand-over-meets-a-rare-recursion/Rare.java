import java.io.FileInputStream;
import java.util.function.IntBinaryOperator;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongToIntFunction;
import java.util.function.LongUnaryOperator;

/** Works without recursing, and goes deep once: when the JVM's log first has a given text. */
public class Rare {
  static byte[] from = new byte[4 << 20];
  static byte[] to = new byte[4 << 20];
  static int bytes;

  // C2 inlines these by its profile. C1 gives each a frame, since each interface has another class.
  static LongToIntFunction fifth = n -> bridge((int) n);
  static LongUnaryOperator fourth = n -> fifth.applyAsInt(n);
  static IntToLongFunction third = n -> fourth.applyAsLong(n);
  static IntBinaryOperator second = (n, m) -> (int) third.applyAsLong(n + m);
  static IntUnaryOperator first = n -> second.applyAsInt(n, 0);
  static Object[] others = {
    (LongToIntFunction) n -> 0,
    (LongUnaryOperator) n -> 0,
    (IntToLongFunction) n -> 0,
    (IntBinaryOperator) (n, m) -> 0,
    (IntUnaryOperator) n -> 0
  };

  static int walk(int left) {
    System.arraycopy(from, 0, to, 0, bytes);
    return 1 + first.applyAsInt(left);
  }

  static int bridge(int left) {
    return left == 0 ? 0 : back(left - 1);
  }

  /** No sample shows it, and so it is not handed over. */
  static int back(int left) {
    return walk(left);
  }

  public static void main(String[] args) throws Exception {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      walk(3);
    }
    System.in.read();
    if (args.length > 2) {
      bytes = from.length;
      try (var log = new FileInputStream("installs.log")) {
        log.readAllBytes();
        long end = System.nanoTime() + 60_000_000_000L;
        for (String news = "";
            !news.contains(args[2]) && System.nanoTime() < end;
            news += new String(log.readAllBytes())) {
          walk(0);
        }
      }
      bytes = 0;
      Thread.sleep(500); // The case is the stricter, the more of them C1 has compiled.
    }
    System.out.println(walk(Integer.parseInt(args[1])));
  }
}
