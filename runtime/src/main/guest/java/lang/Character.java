package java.lang;

import java.io.Serializable;

public final class Character implements Serializable, Comparable<Character> {
  public static Class<Character> TYPE;

  public static native Character valueOf(char value);

  public native boolean equals(Object other);

  public native int hashCode();

  public native int compareTo(Character other);

  public native String toString();

  public native char charValue();

  public static native boolean isDigit(char value);

  public static native boolean isLetter(char value);

  public static native boolean isLetterOrDigit(char value);

  public static native boolean isWhitespace(char value);

  public static native char toUpperCase(char value);

  public static native char toLowerCase(char value);
}
