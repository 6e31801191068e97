package java.lang;

/** The members that are not declared here are bridged. */
public final class Math {
  private Math() {}

  public static native int min(int a, int b);

  public static native int max(int a, int b);

  public static native int abs(int value);

  public static native long min(long a, long b);

  public static native long max(long a, long b);

  public static native long abs(long value);

  public static native double min(double a, double b);

  public static native double max(double a, double b);

  public static native double abs(double value);

  public static native int floorDiv(int a, int b);

  public static native int floorMod(int a, int b);

  public static native int addExact(int a, int b);

  public static native int subtractExact(int a, int b);

  public static native int multiplyExact(int a, int b);

  public static native long floorDiv(long a, long b);

  public static native long floorMod(long a, long b);

  public static native long addExact(long a, long b);

  public static native long subtractExact(long a, long b);

  public static native long multiplyExact(long a, long b);

  public static native long floorDiv(long a, int b);

  public static native int floorMod(long a, int b);

  public static native long round(double value);

  public static native double floor(double value);

  public static native double ceil(double value);

  public static native double rint(double value);

  public static native double sqrt(double value);

  public static native double sin(double value);

  public static native double cos(double value);

  public static native double tan(double value);

  public static native double exp(double value);

  public static native double log(double value);

  public static native double log10(double value);

  public static native double pow(double base, double exponent);
}
