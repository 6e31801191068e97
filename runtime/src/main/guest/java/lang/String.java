package java.lang;

import java.io.Serializable;

public final class String implements Serializable, Comparable<String>, CharSequence {
  public String(char[] chars) {}

  public String(char[] chars, int offset, int count) {}

  public native int length();

  public native boolean isEmpty();

  public native char charAt(int index);

  public native boolean equals(Object other);

  public native int hashCode();

  public native int compareTo(String other);

  public native int indexOf(int codePoint);

  public native int indexOf(int codePoint, int from);

  public native int indexOf(String part);

  public native int indexOf(String part, int from);

  public native int lastIndexOf(int codePoint);

  public native boolean startsWith(String prefix);

  public native boolean endsWith(String suffix);

  public native String substring(int from);

  public native String substring(int from, int to);

  public native String trim();

  public native String[] split(String regex);

  public native char[] toCharArray();

  public native String intern();

  public static native String valueOf(char value);

  public static native String valueOf(char[] chars);

  public String toString() {
    return this;
  }

  public CharSequence subSequence(int from, int to) {
    return substring(from, to);
  }

  public boolean contains(CharSequence part) {
    return indexOf(part.toString()) >= 0;
  }

  public String replace(CharSequence part, CharSequence replacement) {
    return replaceText(part.toString(), replacement.toString());
  }

  public static String valueOf(Object value) {
    return value == null ? "null" : value.toString();
  }

  public static String valueOf(boolean value) {
    return value ? "true" : "false";
  }

  public static String valueOf(int value) {
    return Integer.toString(value);
  }

  public static String valueOf(long value) {
    return Long.toString(value);
  }

  public static String valueOf(float value) {
    return Float.toString(value);
  }

  public static String valueOf(double value) {
    return Double.toString(value);
  }

  public static String join(CharSequence separator, CharSequence... parts) {
    String between = separator.toString();
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < parts.length; i++) {
      text.append(i == 0 ? "" : between).append(valueOf(parts[i]));
    }
    return text.toString();
  }

  public static String join(CharSequence separator, Iterable<? extends CharSequence> parts) {
    String between = separator.toString();
    String before = "";
    StringBuilder text = new StringBuilder();
    for (CharSequence part : parts) {
      text.append(before).append(valueOf(part));
      before = between;
    }
    return text.toString();
  }

  private native String replaceText(String part, String replacement);
}
