package fleetwarm.lab.measure;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Where the time of an instance's cores went from its launch on, uncorrected.
 *
 * @param seconds the length of that period
 * @param coreSeconds by use. They add up to the period, for each core.
 * @param networkSeconds in soft interrupts, which Linux charges to whoever had the core
 */
public record Spent(double seconds, Map<String, Double> coreSeconds, double networkSeconds) {
  static Spent between(Trace.Sample launch, Trace.Sample end) {
    double seconds = (end.ns() - launch.ns()) / 1e9;
    Map<String, Double> uses = new LinkedHashMap<>();
    for (Threads kind : Threads.values()) {
      uses.put("computing: " + kind, end.cpuSeconds()[kind.ordinal()]);
    }
    double idle = sum(end.cores().idle()) - sum(launch.cores().idle());
    double disk = end.cores().disk() - launch.cores().disk();
    double others = seconds * end.cores().idle().length - sum(end.cpuSeconds()) - idle;
    uses.put("waiting for the disk", disk);
    uses.put("waiting for requests, timers or the cache", idle - disk);
    uses.put("waiting while others have the core", others);
    return new Spent(seconds, uses, end.cores().network() - launch.cores().network());
  }

  private static double sum(double[] values) {
    return Arrays.stream(values).sum();
  }
}
