/** What compilers get wrong at the ends of a range. A seeder sees only the middle. */
public class Edges {
  static int[] starts = {100, -100, 7, 0, -5, 40};
  static int[] lengths = {0, 5};
  static long laps = 50;

  static int goToExtremes(int i) {
    int most = Integer.MAX_VALUE;
    starts =
        new int[] {most, most - 1, most - 9, Integer.MIN_VALUE + 9, -5, Integer.MIN_VALUE + 20};
    lengths = new int[] {0, most};
    return 0;
  }

  static long down(int i) {
    int from = starts[i % starts.length];
    long sum = 0;
    for (int at = from; at >= from - i % 7; at--) {
      sum = sum * 3 + at;
    }
    return sum;
  }

  static long up(int i) {
    int to = starts[i % starts.length];
    long sum = 0;
    for (int at = to - i % 7; at < to; at++) {
      sum = sum * 3 + at;
    }
    return sum;
  }

  static int step(int i) {
    int from = starts[i % starts.length];
    int to = from + (i % 7 - 3 | 1);
    return to < from ? (from < -1 ? 1 : 2) : 3;
  }

  static int reserve(int i) {
    return new long[lengths[i % 2]].length;
  }

  /** It calls and allocates nothing, so only the compiler's own poll can stop it. */
  static long spin(int i) {
    long state = i;
    for (long lap = 0, end = laps; lap < end; lap++) {
      for (int step = 0; step < 20 + i % 7; step++) {
        state = state * 0x9E3779B97F4A7C15L + (state >>> 31);
      }
    }
    return state;
  }

  /** The loop would run for centuries, so a collection that waited for it would never end. */
  static boolean collectBesideASpin(int i) throws Exception {
    laps = Long.MAX_VALUE >> 1;
    Thread spinner = Thread.ofPlatform().daemon().start(() -> System.exit((int) spin(1)));
    while (spinner.getStackTrace().length == 0
        || !spinner.getStackTrace()[0].getMethodName().equals("spin")) {
      Thread.yield();
    }
    System.gc();
    return spinner.isAlive();
  }
}
