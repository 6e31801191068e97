package java.lang;

public final class Integer extends Number implements Comparable<Integer> {
  public static Class<Integer> TYPE;

  public static native Integer valueOf(int value);

  public native boolean equals(Object other);

  public native int hashCode();

  public native int compareTo(Integer other);

  public native String toString();

  public static native int parseInt(String text);

  public static native Integer decode(String text);

  public static native String toString(int value);

  public static native String toHexString(int value);

  public static native int compare(int a, int b);

  public static native int bitCount(int value);

  public static native int numberOfLeadingZeros(int value);

  public static native int numberOfTrailingZeros(int value);

  public static native int rotateLeft(int value, int distance);

  public static native int rotateRight(int value, int distance);

  public static int hashCode(int value) {
    return value;
  }

  public static int sum(int a, int b) {
    return a + b;
  }

  public static int min(int a, int b) {
    return Math.min(a, b);
  }

  public static int max(int a, int b) {
    return Math.max(a, b);
  }

  public static Integer getInteger(String name) {
    return getInteger(name, null);
  }

  public static Integer getInteger(String name, int otherwise) {
    return getInteger(name, valueOf(otherwise));
  }

  public static Integer getInteger(String name, Integer otherwise) {
    String text = System.setting(name);
    try {
      return text == null ? otherwise : decode(text);
    } catch (NumberFormatException e) {
      return otherwise;
    }
  }
}
