import java.util.Arrays;

/** Answers a request that is too large with its error and the place that threw it. */
public class Growth {
  static Object[] names = {"a", "b"};

  static Object[] grow(int length) {
    return Arrays.copyOf(names, length);
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      grow(2 + i % 5);
    }
    System.in.read();
    try {
      System.out.println(grow(Integer.parseInt(args[1])).length);
    } catch (OutOfMemoryError e) {
      System.out.println(e + " at " + e.getStackTrace()[0]);
    }
  }
}
