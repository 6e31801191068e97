package fleetwarm.lab.measure;

import com.google.gson.JsonObject;
import fleetwarm.lab.support.LabException;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How an instance's life went.
 *
 * @param curve its answers while it was kept busy
 * @param statistics what it wrote for {@code --stats}; empty for plain {@code java}
 * @param cpuSecondsByThread while it was kept busy, by the first 15 letters of the name
 * @param failure null only if it answered every request, and rightly, and then ended cleanly
 */
public record Outcome(
    Curve curve,
    long answersChecked,
    JsonObject statistics,
    double peakResidentMb,
    SortedMap<String, Double> cpuSecondsByThread,
    @Nullable String failure) {
  private static final double LEAST_CPU_SHOWN_S = 0.05;

  /** A figure from the statistics, or NaN if they lack it. */
  public double statistic(String key) {
    return statistics.has(key) ? statistics.get(key).getAsDouble() : Double.NaN;
  }

  /** The CPU time of the JVM's compilers and of fleetwarm's. */
  public double compilerSeconds() {
    return cpuSecondsByThread.entrySet().stream()
        .filter(thread -> ThreadTimes.compiles(thread.getKey()))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  /** Names the threads that took CPU time worth showing, with their seconds. */
  public String busyThreads() {
    return cpuSecondsByThread.entrySet().stream()
        .filter(thread -> thread.getValue() >= LEAST_CPU_SHOWN_S)
        .map(thread -> thread.getKey() + " " + Figures.format(thread.getValue(), 2))
        .collect(Collectors.joining(", "));
  }

  /** A figure from a run that failed is void, so a failure ends the command. */
  public Outcome orThrow() {
    if (failure != null) {
      throw new LabException("an instance failed: " + failure);
    }
    return this;
  }
}
