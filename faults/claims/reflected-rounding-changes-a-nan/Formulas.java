import java.lang.reflect.Method;

/** Finds a function by its name, as an expression language does. */
public class Formulas {
  public static void main(String[] args) throws Exception {
    Method function = Math.class.getMethod("rint", double.class);
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      function.invoke(null, i / 3.0);
    }
    // These calls come last, and get cached code even if the reflected call does not.
    for (int i = Integer.parseInt(args[0]); i > 0; i--) signOf(i);
    System.in.read();
    double share = Double.parseDouble(args[1]) / Double.parseDouble(args[2]);
    double rounded = (double) function.invoke(null, share);
    System.out.println(Long.toHexString(Double.doubleToRawLongBits(rounded)));
    System.out.println(Math.copySign(1, rounded));
    System.out.println(signOf(Double.doubleToRawLongBits(rounded)));
  }

  static long signOf(long bits) {
    return bits >> 63 | 1;
  }
}
