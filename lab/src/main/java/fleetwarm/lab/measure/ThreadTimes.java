package fleetwarm.lab.measure;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The CPU time of a process's threads, by name, on Linux. A thread that has ended counts with what
 * it had at the last {@link #sample}: on several cores the JVM ends compiler threads that idle.
 */
final class ThreadTimes {
  private record Seen(String name, double seconds, double waitedSeconds) {
    boolean compiles() {
      return ThreadTimes.compiles(name);
    }
  }

  private final Path threads;
  private final Map<Path, Seen> seen = new HashMap<>();

  ThreadTimes(Process process) {
    threads = Path.of("/proc/" + process.pid() + "/task");
  }

  static boolean compiles(String threadName) {
    return threadName.toLowerCase(Locale.ROOT).contains("compi");
  }

  synchronized void sample() {
    try (var all = Files.newDirectoryStream(threads)) {
      for (Path thread : all) {
        String[] ns = Usage.read(thread.resolve("schedstat")).split(" ", -1);
        if (ns.length > 1) {
          note(thread, Long.parseLong(ns[0]) / 1e9, Long.parseLong(ns[1]) / 1e9);
        }
      }
    } catch (IOException | DirectoryIteratorException e) {
      // The process has ended, so the last sample stands.
    }
  }

  /** Most threads have not run since the last sample, and so have their names still. */
  private void note(Path thread, double seconds, double waitedSeconds) {
    Seen before = seen.get(thread);
    if (before == null || before.seconds != seconds) {
      String name = Usage.read(thread.resolve("comm")).strip();
      if (!name.isEmpty()) {
        seen.put(thread, new Seen(name, seconds, waitedSeconds));
      }
    }
  }

  /**
   * Linux keeps the first 15 letters of a name. Those that differ only in a last number are one.
   */
  synchronized SortedMap<String, Double> secondsByName() {
    SortedMap<String, Double> sums = new TreeMap<>();
    seen.values()
        .forEach(
            thread ->
                sums.merge(
                    thread.name().replaceFirst("[-#0-9]+$", ""), thread.seconds(), Double::sum));
    return sums;
  }

  /** The JVM's compilers and fleetwarm's. */
  synchronized double compilerSeconds() {
    return seen.values().stream().filter(Seen::compiles).mapToDouble(Seen::seconds).sum();
  }

  /** The ids of the threads that {@link #compilerSeconds} counts. */
  synchronized List<String> compilers() {
    return seen.entrySet().stream()
        .filter(thread -> thread.getValue().compiles())
        .map(thread -> thread.getKey().getFileName().toString())
        .toList();
  }

  /** By the ordinal of {@link Threads}. */
  synchronized double[] secondsByKind() {
    double[] sums = new double[Threads.values().length];
    seen.values().forEach(thread -> sums[Threads.named(thread.name).ordinal()] += thread.seconds);
    return sums;
  }

  /** For how long threads were ready to run, and had no core. */
  synchronized double waitedSeconds() {
    return seen.values().stream().mapToDouble(Seen::waitedSeconds).sum();
  }
}
