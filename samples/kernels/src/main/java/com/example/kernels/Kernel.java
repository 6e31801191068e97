package com.example.kernels;

import java.util.Random;
import java.util.stream.IntStream;

/** A little work, whose result depends on nothing but the number of the call. */
abstract class Kernel {
  // Not final, since a service's data is no constant either.
  static int[] ints = new Random(1).ints(4096).toArray();
  static String[] words =
      IntStream.range(0, 64).mapToObj(i -> "user" + ints[i] % 100000).toArray(String[]::new);

  /** A seeder gets numbers from 0 up, and a timed instance gets negative ones. */
  abstract long run(int i);

  /** Returns a checksum of 64 calls. */
  final long batch(int from) {
    long sum = 0;
    for (int i = 0; i < 64; i++) {
      sum = 31 * sum + run(from + i);
    }
    return sum;
  }
}
