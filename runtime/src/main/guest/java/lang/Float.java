package java.lang;

public final class Float extends Number implements Comparable<Float> {
  public static Class<Float> TYPE;

  public static native Float valueOf(float value);

  public native boolean equals(Object other);

  public native int hashCode();

  public native int compareTo(Float other);

  public native String toString();

  public static native String toString(float value);
}
