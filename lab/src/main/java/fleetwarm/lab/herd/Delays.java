package fleetwarm.lab.herd;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Counts how long entries took to reach followers. Any thread may call it. */
final class Delays {
  private static final String ROW = "%-20s%9s%9s%8s%8s%n";
  private static final int STEP_MS = 10;
  private static final int QUIET_MS = 5_000;

  private final AtomicLongArray counts = new AtomicLongArray(Stage.PATIENCE_MS / STEP_MS);

  void add(long ms, int entries) {
    counts.addAndGet((int) Math.max(0, Math.min(ms / STEP_MS, counts.length() - 1)), entries);
  }

  long total() {
    return IntStream.range(0, counts.length()).mapToLong(counts::get).sum();
  }

  /** Returns early if the total stops growing. */
  void awaitTotal(long expected) throws InterruptedException {
    for (long before = -1; total() < expected && total() > before; ) {
      before = total();
      Thread.sleep(QUIET_MS);
    }
  }

  /** Rounded up to the next step. */
  int percentileMs(double share) {
    long left = (long) Math.ceil(share * total());
    int step = 0;
    while (left > 0) {
      left -= counts.get(step++);
    }
    return step * STEP_MS;
  }

  /** One line for {@link #merge} in another process. */
  String export() {
    return IntStream.range(0, counts.length())
        .mapToObj(step -> Long.toString(counts.get(step)))
        .collect(Collectors.joining(" "));
  }

  void merge(String exported) {
    String[] theirs = exported.split(" ");
    for (int step = 0; step < theirs.length; step++) {
      counts.addAndGet(step, Long.parseLong(theirs[step]));
    }
  }

  static void printHeading() {
    System.out.printf(ROW, "", "count", "p50 (ms)", "p99", "max");
  }

  void print(String title) {
    System.out.printf(ROW, title, total(), percentileMs(0.5), percentileMs(0.99), percentileMs(1));
  }
}
