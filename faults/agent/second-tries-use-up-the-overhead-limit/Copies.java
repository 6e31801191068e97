import java.util.Arrays;

/**
 * Once its input ends, it holds most of the heap while three copies fail. Then it lets go, and asks
 * for as much.
 */
public class Copies {
  static final Object[] NAMES = {"a", "b"};
  static final int MOST_OF_THE_HEAP = 10_000_000;
  static Object[] held;

  static Object[] copy(int length) {
    return Arrays.copyOf(NAMES, length);
  }

  static String answer(boolean copies) {
    try {
      held = copies ? copy(MOST_OF_THE_HEAP) : new Object[MOST_OF_THE_HEAP];
      return "served";
    } catch (OutOfMemoryError full) {
      return "refused";
    }
  }

  public static void main(String[] args) throws Exception {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) copy(2 + i % 5);
    System.in.read();
    if (args.length == 1) return; // A seeder.
    for (int i = 0; i < 4; i++) System.out.println(answer(true));
    held = null;
    System.out.println(answer(false));
  }
}
