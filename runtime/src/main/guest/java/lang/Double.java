package java.lang;

public final class Double extends Number implements Comparable<Double> {
  public static Class<Double> TYPE;

  public static native Double valueOf(double value);

  public native boolean equals(Object other);

  public native int hashCode();

  public native int compareTo(Double other);

  public native String toString();

  public static native double parseDouble(String text);

  public static native String toString(double value);

  public static native int compare(double a, double b);

  public static native int hashCode(double value);

  public static native long doubleToLongBits(double value);

  public static native double longBitsToDouble(long bits);

  public static boolean isNaN(double value) {
    return value != value;
  }
}
