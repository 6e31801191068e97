package com.example.kernels;

import java.util.Arrays;

/**
 * Kernels whose timed calls are of another kind than their seeder's. None takes a branch that the
 * seeder never took, since that would make the instance compile the method for itself.
 */
final class TrafficKernels {
  private TrafficKernels() {}

  /** The seeder sees many classes at a call, and the timed instance one, which could be inlined. */
  static final class OtherType extends Kernel {
    interface Step {
      int of(int value);
    }

    Step[] steps = {v -> v + 1, v -> v ^ 5, v -> v * 3, v -> v >> 1, v -> -v, v -> v & 255};

    @Override
    long run(int i) {
      Step step = steps[(i & ~(i >> 31)) % steps.length];
      int sum = i;
      for (int j = 0; j < 256; j++) {
        sum += step.of(ints[j]);
      }
      return sum;
    }
  }

  /** What is a rare branch for the seeder is the only one for the timed instance. */
  static final class OtherBranch extends Kernel {
    record Span(int from, int to) {
      Span widen(int value) {
        int least = Math.min(from, value);
        int most = Math.max(to, value);
        return most - least > 1 << 20 ? new Span(most - (1 << 20), most) : new Span(least, most);
      }
    }

    @Override
    long run(int i) {
      long sum = 0;
      for (int j = 0; j < 64; j++) {
        int value = ints[(i + j) & 4095] >> 14;
        if (i < 0 || (i & 255) + j == 0) {
          Span span = new Span(j, 2 * j).widen(value);
          sum += span.to() - span.from();
        } else {
          sum += value;
        }
      }
      return sum;
    }
  }

  /** The seeder's loop makes two rounds, and the timed instance's thousands. */
  static final class OtherLength extends Kernel {
    int[][] values = {Arrays.copyOf(ints, 2), ints.clone()};

    @Override
    long run(int i) {
      int sum = 0;
      for (int value : values[i >>> 31]) {
        sum += (value ^ i) * 3;
      }
      return sum;
    }
  }
}
