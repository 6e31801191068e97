import java.lang.reflect.Array;

/** Answers a bad length with its exception and the place that threw it. */
public class Buffers {
  static Class<?> type = String.class;

  static Object make(int length) {
    return Array.newInstance(type, length);
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      make(i % 5);
    }
    System.in.read();
    try {
      System.out.println(Array.getLength(make(Integer.parseInt(args[1]))));
    } catch (NegativeArraySizeException e) {
      System.out.println(e + " at " + e.getStackTrace()[0]);
    }
  }
}
