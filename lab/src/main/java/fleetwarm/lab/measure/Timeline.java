package fleetwarm.lab.measure;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A run as it would have gone on cores of an even speed, which nobody else used: its answers, and
 * its CPU time by kind of thread. This is the lab's one correction for drift.
 *
 * <p>Each step counts for as much as the {@link Gauge} says that the cores could do in it. Time
 * that other processes took does not count, as far as the instance's threads waited meanwhile.
 */
public final class Timeline {
  private final Curve measured;
  private final Curve even;
  private final NavigableMap<Double, double[]> cpuSecondsBy = new TreeMap<>();
  private final NavigableMap<Double, Trace.Sample> samplesBy = new TreeMap<>();
  private final double takenShare;

  Timeline(Curve measured, List<Trace.Sample> samples, Gauge.Pace gauge) {
    this.measured = measured;
    NavigableMap<Long, Double> paceFromNs = new TreeMap<>();
    Trace.Sample first = samples.get(0);
    cpuSecondsBy.put(0.0, first.cpuSeconds());
    samplesBy.put(0.0, first);
    double othersSoFar = 0;
    double taken = 0;
    for (int i = 1; i < samples.size(); i++) {
      Trace.Sample from = samples.get(i - 1);
      Trace.Sample to = samples.get(i);
      double seconds = (to.ns() - from.ns()) / 1e9;
      // Linux rounds idle time to 10 ms. Going by totals keeps those errors from adding up.
      double othersInAll = Arrays.stream(busySeconds(first, to)).sum() - own(to);
      double others = Math.max(0, othersInAll - othersSoFar);
      othersSoFar += others;
      double denied = Math.min(others, to.waitedSeconds() - from.waitedSeconds());
      double share = denied / Math.max(seconds, own(to) - own(from) + denied);
      taken += share * seconds;

      double[] weights =
          Arrays.stream(busySeconds(from, to)).map(busy -> Math.max(busy, 1e-6)).toArray();
      double speed = gauge.at(from.ns() + (to.ns() - from.ns()) / 2, weights);
      double pace = speed * (1 - share);
      paceFromNs.put(from.ns(), pace);
      Map.Entry<Double, double[]> last = cpuSecondsBy.lastEntry();
      double[] cpu = last.getValue().clone();
      Arrays.setAll(cpu, k -> cpu[k] + speed * (to.cpuSeconds()[k] - from.cpuSeconds()[k]));
      cpuSecondsBy.put(last.getKey() + pace * seconds, cpu);
      samplesBy.put(cpuSecondsBy.lastKey(), to);
    }
    even = measured.retimed(ns -> paceFromNs.floorEntry(ns).getValue());
    takenShare = taken / measured.lengthSeconds();
  }

  public Curve curve() {
    return even;
  }

  public Curve uncorrected() {
    return measured;
  }

  /** The share of the run that other processes took from it. */
  public double takenShare() {
    return takenShare;
  }

  /** Until the last sample before a moment of {@link #curve}. */
  public Spent spentUntil(double seconds) {
    return Spent.between(
        samplesBy.firstEntry().getValue(), samplesBy.floorEntry(seconds).getValue());
  }

  /** Uncorrected, and infinite if no such thread ran. */
  public double secondsUntilFirstRun(Threads kind) {
    return samplesBy.values().stream()
        .filter(sample -> sample.cpuSeconds()[kind.ordinal()] > 0)
        .mapToDouble(sample -> (sample.ns() - measured.launchNs()) / 1e9)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** Between two moments of {@link #curve}. */
  public double cpuSeconds(Threads kind, double fromSeconds, double toSeconds) {
    return cpuSecondsUntil(kind, toSeconds) - cpuSecondsUntil(kind, fromSeconds);
  }

  private double cpuSecondsUntil(Threads kind, double seconds) {
    Map.Entry<Double, double[]> before = cpuSecondsBy.floorEntry(seconds);
    Map.Entry<Double, double[]> after = cpuSecondsBy.higherEntry(seconds);
    double base = before.getValue()[kind.ordinal()];
    if (after == null) {
      return base;
    }
    double part = (seconds - before.getKey()) / (after.getKey() - before.getKey());
    return base + part * (after.getValue()[kind.ordinal()] - base);
  }

  private static double own(Trace.Sample sample) {
    return Arrays.stream(sample.cpuSeconds()).sum();
  }

  private static double[] busySeconds(Trace.Sample from, Trace.Sample to) {
    double[] busy = new double[from.cores().idle().length];
    double seconds = (to.ns() - from.ns()) / 1e9;
    Arrays.setAll(busy, core -> seconds - (to.cores().idle()[core] - from.cores().idle()[core]));
    return busy;
  }
}
