import java.util.Arrays;

/** Once its input ends, it holds most of the heap, and makes garbage, all of it copies. */
public class Churn {
  static final Object[] NAMES = {"a", "b"};
  static Object[] last;
  static byte[][] held;

  static void copy(int length) {
    last = Arrays.copyOf(NAMES, length);
  }

  public static void main(String[] args) throws Exception {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) copy(2 + i % 5);
    System.in.read();
    if (args.length == 1) return; // A seeder.
    held = new byte[Integer.getInteger("held")][10_000];
    for (int i = Integer.parseInt(args[1]); i > 0; i--) copy(500_000);
  }
}
