package java.lang;

import java.io.Serializable;

public final class StringBuilder implements Serializable, Comparable<StringBuilder>, CharSequence {
  public StringBuilder() {}

  public StringBuilder(int capacity) {}

  public StringBuilder(String text) {}

  public StringBuilder(CharSequence text) {}

  public native int length();

  public native char charAt(int index);

  public native int compareTo(StringBuilder other);

  public native void setLength(int length);

  public native void setCharAt(int index, char value);

  public native StringBuilder append(String value);

  public native StringBuilder append(boolean value);

  public native StringBuilder append(char value);

  public native StringBuilder append(int value);

  public native StringBuilder append(long value);

  public native StringBuilder append(double value);

  public native StringBuilder insert(int at, String value);

  public native String toString();

  public CharSequence subSequence(int from, int to) {
    return toString().substring(from, to);
  }

  public StringBuilder append(Object value) {
    return append(String.valueOf(value));
  }

  public StringBuilder append(CharSequence text) {
    return append(characters(text));
  }

  public StringBuilder append(CharSequence text, int from, int to) {
    return append(characters(text, from, to));
  }

  public StringBuilder insert(int at, Object value) {
    return insert(at, String.valueOf(value));
  }

  public StringBuilder insert(int at, CharSequence text) {
    return text == this ? insert(at, text, 0, length()) : insert(at, characters(text));
  }

  public StringBuilder insert(int at, CharSequence text, int from, int to) {
    if (at < 0 || at > length()) {
      throw new StringIndexOutOfBoundsException(at);
    }
    String inserted = characters(text, from, to);
    return text == this ? insertOwn(at, from, inserted.length()) : insert(at, inserted);
  }

  /** The stock JVM opens the gap first, and then fills it from the text as it is by then. */
  private StringBuilder insertOwn(int at, int from, int count) {
    char[] gap = new char[count];
    for (int i = 0; i < count && at + i < length(); i++) {
      gap[i] = charAt(at + i);
    }
    insert(at, new String(gap));
    for (int i = 0; i < count; i++) {
      setCharAt(at + i, charAt(from + i));
    }
    return this;
  }

  /** Reads a guest's own sequence by its characters, since its toString may say something else. */
  private static String characters(CharSequence text) {
    return text == null || text instanceof String || text instanceof StringBuilder
        ? String.valueOf(text)
        : characters(text, 0, text.length());
  }

  private static String characters(CharSequence textOrNull, int from, int to) {
    CharSequence text = textOrNull == null ? "null" : textOrNull;
    int length = text.length();
    if (from < 0 || from > to || to > length) {
      throw new IndexOutOfBoundsException("start " + from + ", end " + to + ", length " + length);
    }
    if (text instanceof String) {
      return ((String) text).substring(from, to);
    }
    char[] chars = new char[to - from];
    for (int i = 0; i < chars.length; i++) {
      chars[i] = text.charAt(from + i);
    }
    return new String(chars);
  }
}
