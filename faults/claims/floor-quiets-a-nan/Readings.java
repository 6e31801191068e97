/** Rounds readings down. A missing one is marked by a signalling NaN, as in R. */
public class Readings {
  static long floor(long bits) {
    return Double.doubleToRawLongBits(Math.floor(Double.longBitsToDouble(bits)));
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      floor(Double.doubleToLongBits(i / 3.0));
    }
    System.in.read();
    System.out.println(Long.toHexString(floor(Long.parseUnsignedLong(args[1], 16))));
  }
}
