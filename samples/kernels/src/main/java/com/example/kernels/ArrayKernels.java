package com.example.kernels;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Kernels on arrays and collections. */
final class ArrayKernels {
  private ArrayKernels() {}

  /** An intrinsic sort. */
  static final class Sort extends Kernel {
    int[] a = new int[1000];

    @Override
    long run(int i) {
      System.arraycopy(ints, (i * 61) & 2047, a, 0, 1000);
      Arrays.sort(a);
      return a[500];
    }
  }

  /** Arrays made by reflection. */
  static final class NewArray extends Kernel {
    Object keep;

    @SuppressWarnings("unchecked")
    static <T> T[] make(Class<T> c, int n) {
      return (T[]) Array.newInstance(c, n);
    }

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 16; j++) {
        String[] s = make(String.class, (i + j) & 7);
        keep = s;
        t += s.length;
      }
      return t;
    }
  }

  /** Lookups in static tables. */
  static final class Table extends Kernel {
    static final int[] T = new int[256];

    static {
      for (int k = 0; k < 256; k++) T[k] = ints[k];
    }

    static final char[] HEX = "0123456789abcdef".toCharArray();
    char[] o = new char[128];

    @Override
    long run(int i) {
      int c = i;
      for (int j = 0; j < 64; j++) {
        int v = T[(i + j) & 255];
        c += v;
        o[2 * j] = HEX[v & 15];
        o[2 * j + 1] = HEX[v >> 4 & 15];
      }
      return (long) c + o[5];
    }
  }

  /** A short pipeline. */
  static final class Streams extends Kernel {
    List<String> l = List.of(words).subList(0, 16);

    @Override
    long run(int i) {
      return l.stream()
          .filter(s -> s.length() > 8)
          .map(String::length)
          .collect(Collectors.toList())
          .size();
    }
  }
}
