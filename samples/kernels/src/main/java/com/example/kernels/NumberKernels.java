package com.example.kernels;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Kernels on numbers, boxes and enums. */
final class NumberKernels {
  private NumberKernels() {}

  enum Color {
    A,
    B,
    C,
    D,
    E,
    F
  }

  /** Boxed keys and values. */
  static final class BoxMap extends Kernel {
    Map<Integer, Long> m = new HashMap<>();

    {
      for (int k = 0; k < 512; k++) m.put(k, (long) k);
    }

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 32; j++) {
        int k = ints[(i + j) & 255] & 511;
        long v = m.get(k);
        m.put(k, v);
        t += v;
      }
      return t;
    }
  }

  /** Boxes that need never exist. */
  static final class BoxSum extends Kernel {
    static Integer twice(Integer x) {
      return x + x;
    }

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 64; j++) t += twice(ints[(i + j) & 255] & 511);
      return t;
    }
  }

  /** Switches over our own enum and the JDK's. */
  static final class Switch extends Kernel {
    DayOfWeek[] d =
        IntStream.range(0, 64).mapToObj(k -> DayOfWeek.values()[k % 7]).toArray(DayOfWeek[]::new);
    Color[] c = IntStream.range(0, 64).mapToObj(k -> Color.values()[k % 6]).toArray(Color[]::new);

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 32; j++) {
        switch (c[(i + j) & 63]) {
          case A -> t += 3;
          case B -> t ^= 5;
          case C -> t *= 3;
          case D -> t += Color.E.ordinal();
          default -> t--;
        }
        switch (d[(i + j) & 63]) {
          case SATURDAY, SUNDAY -> t += 7;
          case MONDAY -> t ^= 9;
          default -> t++;
        }
      }
      return t;
    }
  }

  /** Sums of money. */
  static final class Decimal extends Kernel {
    static final BigDecimal RATE = new BigDecimal("0.0775");

    @Override
    long run(int i) {
      BigDecimal t = BigDecimal.ZERO;
      for (int j = 0; j < 8; j++)
        t =
            t.add(
                BigDecimal.valueOf(ints[(i + j) & 255] & 0xFFFFF, 2)
                    .multiply(RATE)
                    .setScale(2, RoundingMode.HALF_EVEN));
      return t.divide(BigDecimal.TEN, 2, RoundingMode.HALF_UP).toString().length();
    }
  }

  /** The remainder by a configured static. */
  static final class Modulo extends Kernel {
    static final int SHARDS = Integer.getInteger("shards", 16);

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 64; j++) t += ints[(i + j) & 255] % SHARDS;
      return t;
    }
  }
}
