package java.util;

import java.util.function.IntFunction;

/** The members on primitive arrays that are not declared here are bridged. */
public final class Arrays {
  private Arrays() {}

  public static native void fill(int[] array, int value);

  public static native void fill(long[] array, long value);

  public static native int[] copyOf(int[] array, int length);

  public static native long[] copyOf(long[] array, int length);

  public static native <T> T[] copyOf(T[] array, int length);

  public static native <T> T[] copyOfRange(T[] array, int from, int to);

  public static Object[] copyOf(Object[] array, int length, Class<?> type) {
    Object[] copy = make(type, length);
    System.arraycopy(array, 0, copy, 0, Math.min(array.length, length));
    return copy;
  }

  public static Object[] copyOfRange(Object[] array, int from, int to, Class<?> type) {
    if (from > to) {
      throw new IllegalArgumentException(from + " > " + to);
    }
    Object[] range = copyOfRange(array, from, to);
    return copyOf(range, range.length, type);
  }

  public static void fill(Object[] array, Object value) {
    fill(array, 0, array.length, value);
  }

  public static void fill(Object[] array, int from, int to, Object value) {
    checkRange(array, from, to);
    for (int i = from; i < to; i++) {
      array[i] = value;
    }
  }

  public static void setAll(Object[] array, IntFunction generator) {
    Objects.requireNonNull(generator);
    for (int i = 0; i < array.length; i++) {
      array[i] = generator.apply(i);
    }
  }

  public static boolean equals(Object[] a, Object[] b) {
    return a == b || (a != null && b != null && equals(a, 0, a.length, b, 0, b.length));
  }

  public static boolean equals(Object[] a, Object[] b, Comparator order) {
    Objects.requireNonNull(order);
    return a == b || (a != null && b != null && equals(a, 0, a.length, b, 0, b.length, order));
  }

  public static boolean equals(Object[] a, int aFrom, int aTo, Object[] b, int bFrom, int bTo) {
    return rangesMatch(a, aFrom, aTo, b, bFrom, bTo, null);
  }

  public static boolean equals(
      Object[] a, int aFrom, int aTo, Object[] b, int bFrom, int bTo, Comparator order) {
    return rangesMatch(a, aFrom, aTo, b, bFrom, bTo, Objects.requireNonNull(order));
  }

  public static int hashCode(Object[] array) {
    if (array == null) {
      return 0;
    }
    int hash = 1;
    for (Object element : array) {
      hash = 31 * hash + Objects.hashCode(element);
    }
    return hash;
  }

  public static String toString(Object[] array) {
    if (array == null) {
      return "null";
    }
    StringBuilder text = new StringBuilder("[");
    for (int i = 0; i < array.length; i++) {
      text.append(i == 0 ? "" : ", ").append(array[i]);
    }
    return text.append(']').toString();
  }

  public static void sort(Object[] array) {
    sort(array, 0, array.length, null);
  }

  public static void sort(Object[] array, Comparator order) {
    sort(array, 0, array.length, order);
  }

  public static void sort(Object[] array, int from, int to) {
    sort(array, from, to, null);
  }

  /** The host sorts, so that a comparator sees the same calls as on the stock JVM. */
  public static native void sort(Object[] array, int from, int to, Comparator order);

  public static int binarySearch(Object[] array, Object key) {
    return binarySearch(array, 0, array.length, key, null);
  }

  public static int binarySearch(Object[] array, Object key, Comparator order) {
    return binarySearch(array, 0, array.length, key, order);
  }

  public static int binarySearch(Object[] array, int from, int to, Object key) {
    return binarySearch(array, from, to, key, null);
  }

  public static int binarySearch(Object[] array, int from, int to, Object key, Comparator order) {
    checkRange(array, from, to);
    int first = from;
    int end = to;
    while (first < end) {
      int probe = first + (end - first - 1) / 2;
      int side = compareBy(order, array[probe], key);
      if (side == 0) {
        return probe;
      } else if (side < 0) {
        first = probe + 1;
      } else {
        end = probe;
      }
    }
    return ~first;
  }

  private static int compareBy(Comparator order, Object a, Object b) {
    return order == null ? ((Comparable<Object>) a).compareTo(b) : order.compare(a, b);
  }

  private static boolean rangesMatch(
      Object[] a, int aFrom, int aTo, Object[] b, int bFrom, int bTo, Comparator order) {
    checkRange(a, aFrom, aTo);
    checkRange(b, bFrom, bTo);
    boolean same = aTo - aFrom == bTo - bFrom;
    for (int i = aFrom, j = bFrom; same && i < aTo; i++, j++) {
      same = order == null ? Objects.equals(a[i], b[j]) : order.compare(a[i], b[j]) == 0;
    }
    return same;
  }

  private static void checkRange(Object[] array, int from, int to) {
    int length = array.length;
    if (from > to) {
      throw new IllegalArgumentException("fromIndex(" + from + ") > toIndex(" + to + ")");
    }
    if (from < 0 || to > length) {
      throw new ArrayIndexOutOfBoundsException(from < 0 ? from : to);
    }
  }

  private static native Object[] make(Class<?> arrayType, int length);
}
