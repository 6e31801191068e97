package java.lang;

public final class Byte extends Number implements Comparable<Byte> {
  public static Class<Byte> TYPE;

  public static native Byte valueOf(byte value);

  public native boolean equals(Object other);

  public native int hashCode();

  public native int compareTo(Byte other);

  public native String toString();
}
