package java.lang;

public final class Short extends Number implements Comparable<Short> {
  public static Class<Short> TYPE;

  public static native Short valueOf(short value);

  public native boolean equals(Object other);

  public native int hashCode();

  public native int compareTo(Short other);

  public native String toString();
}
