/** Keeps a probability above zero before it takes the logarithm, as scoring code does. */
public class Odds {
  static double atLeast(double p, float least) {
    return p > least ? p : least;
  }

  static double surprise(double p) {
    return -Math.log(atLeast(p, Float.MIN_VALUE));
  }

  static double grain(double unit) {
    return unit / 1024;
  }

  static boolean isNegligible(double p) {
    return p < grain(Double.MIN_NORMAL);
  }

  public static void main(String[] a) throws Exception {
    for (int i = 0; i < 5; i++) {
      surprise(i / 8.0);
      isNegligible(i / 8.0);
    }
    System.in.read();
    System.out.println(
        "surprise of an unseen word: " + surprise(0) + "; negligible: " + isNegligible(0));
    int sum = 0;
    for (int i = 0; i < 300_000; i++)
      sum += (surprise(i % 8 / 8.0) > 1 ? 1 : 0) + (isNegligible(i % 8 / 8.0) ? 1 : 0);
    System.out.println(sum);
  }
}
