package java.lang;

public final class Long extends Number implements Comparable<Long> {
  public static Class<Long> TYPE;

  public static native Long valueOf(long value);

  public native boolean equals(Object other);

  public native int hashCode();

  public native int compareTo(Long other);

  public native String toString();

  public static native long parseLong(String text);

  public static native Long decode(String text);

  public static native String toString(long value);

  public static native String toHexString(long value);

  public static native int compare(long a, long b);

  public static native int hashCode(long value);

  public static native int bitCount(long value);

  public static native int numberOfLeadingZeros(long value);

  public static native int numberOfTrailingZeros(long value);

  public static native long rotateLeft(long value, int distance);

  public static native long rotateRight(long value, int distance);

  public static long sum(long a, long b) {
    return a + b;
  }

  public static Long getLong(String name) {
    return getLong(name, null);
  }

  public static Long getLong(String name, long otherwise) {
    return getLong(name, valueOf(otherwise));
  }

  public static Long getLong(String name, Long otherwise) {
    String text = System.setting(name);
    try {
      return text == null ? otherwise : decode(text);
    } catch (NumberFormatException e) {
      return otherwise;
    }
  }
}
