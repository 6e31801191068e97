package java.lang;

import java.io.Serializable;

public final class Boolean implements Serializable, Comparable<Boolean> {
  public static Class<Boolean> TYPE;
  public static Boolean TRUE;
  public static Boolean FALSE;

  public static native Boolean valueOf(boolean value);

  public native boolean equals(Object other);

  public native int hashCode();

  public native int compareTo(Boolean other);

  public native String toString();

  public native boolean booleanValue();

  public static native boolean parseBoolean(String text);

  public static boolean getBoolean(String name) {
    return parseBoolean(System.setting(name));
  }

  public static int hashCode(boolean value) {
    return value ? 1231 : 1237;
  }
}
