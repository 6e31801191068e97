import java.io.IOException;

/** Marks a missing value as R does, by a NaN of its own. */
public class Series {
  static final long MISSING = 0x7ff80000000007a2L;

  public static void main(String[] args) throws IOException {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) scale(i, 2);
    System.in.readAllBytes();
    double scaled = scale(Double.longBitsToDouble(MISSING), Double.parseDouble(args[1]));
    System.out.println(Long.toHexString(Double.doubleToRawLongBits(scaled)));
  }

  static double scale(double value, double factor) {
    return value * factor + factor;
  }
}
