package fleetwarm.lab.measure;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The CPU time of a process's threads, by name, on Linux. A thread that has ended counts with what
 * it had at the last {@link #sample}: on several cores the JVM ends compiler threads that idle.
 */
final class ThreadTimes {
  private record Seen(String name, double seconds) {}

  private final Path threads;
  private final Map<Path, Seen> seen = new HashMap<>();

  ThreadTimes(Process process) {
    threads = Path.of("/proc/" + process.pid() + "/task");
  }

  void sample() {
    try (var all = Files.newDirectoryStream(threads)) {
      for (Path thread : all) {
        String name = Usage.read(thread.resolve("comm")).strip();
        String times = Usage.read(thread.resolve("schedstat"));
        if (!name.isEmpty() && !times.isEmpty()) {
          seen.put(thread, new Seen(name, Double.parseDouble(times.split(" ")[0]) / 1e9));
        }
      }
    } catch (IOException | DirectoryIteratorException e) {
      // The process has ended, so the last sample stands.
    }
  }

  /**
   * Linux keeps the first 15 letters of a name. Those that differ only in a last number are one.
   */
  SortedMap<String, Double> secondsByName() {
    SortedMap<String, Double> sums = new TreeMap<>();
    seen.values()
        .forEach(
            thread ->
                sums.merge(
                    thread.name().replaceFirst("[-#0-9]+$", ""), thread.seconds(), Double::sum));
    return sums;
  }

  /** The JVM's compilers and fleetwarm's. */
  double compilerSeconds() {
    return seen.values().stream()
        .filter(thread -> thread.name().toLowerCase(Locale.ROOT).contains("compi"))
        .mapToDouble(Seen::seconds)
        .sum();
  }
}
