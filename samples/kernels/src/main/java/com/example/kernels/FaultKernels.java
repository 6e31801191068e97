package com.example.kernels;

/** Kernels on exceptions that the JVM throws. */
final class FaultKernels {
  private FaultKernels() {}

  /** A null pointer that its own method catches. */
  static final class Npe extends Kernel {
    String[] in = words.clone();

    {
      in[7] = null;
    }

    int one(String s) {
      try {
        return s.length();
      } catch (NullPointerException e) {
        return -1;
      }
    }

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 16; j++) t += one(in[(i + j) & 63]);
      return t;
    }
  }

  /** A bad index that its own method catches. */
  static final class Index extends Kernel {
    int[] a = new int[63];

    int one(int k) {
      try {
        return a[k];
      } catch (ArrayIndexOutOfBoundsException e) {
        return -1;
      }
    }

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 16; j++) t += one((i + j) & 63);
      return t;
    }
  }

  /** A null pointer that a caller catches. */
  static final class FarNpe extends Kernel {
    interface F {
      int of(String s);
    }

    static class F1 implements F {
      @Override
      public int of(String s) {
        return s.length();
      }
    }

    static class F2 implements F {
      @Override
      public int of(String s) {
        return s.charAt(0);
      }
    }

    static class F3 implements F {
      @Override
      public int of(String s) {
        return s.charAt(1);
      }
    }

    F[] f = {new F1(), new F2(), new F3(), new F1(), new F2(), new F3(), new F1(), new F2()};
    String[] in = words.clone();

    {
      in[7] = null;
    }

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 16; j++)
        try {
          t += f[(i + j) & 7].of(in[(i + j) & 63]);
        } catch (NullPointerException e) {
          t--;
        }
      return t;
    }
  }
}
