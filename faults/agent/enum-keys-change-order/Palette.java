import java.util.HashSet;
import java.util.List;
import java.util.function.Supplier;

/** Prints a hash set of enum constants. Plain java gives the same order in every run. */
public class Palette {
  enum Color {
    RED,
    GREEN,
    BLUE,
    CYAN,
    PINK,
    GREY
  }

  static String label(int number, boolean inFull) {
    if (!inFull) {
      return "short";
    }
    Supplier<String> text = () -> "number " + number;
    return text.get();
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0; i < 20; i++) {
      label(i, false);
    }
    System.in.read();
    for (int i = 0; i < Integer.parseInt(args[0]); i++) {
      label(i, i % 2 == 0);
    }
    System.out.println(new HashSet<>(List.of(Color.values())));
  }
}
