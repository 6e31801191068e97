package fleetwarm.lab.measure;

import java.util.Arrays;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;

/** How many requests an instance had answered at each tick after its launch. */
public final class Curve {
  static final int TICKS_A_SECOND = 100;
  static final long TICK_NS = 1_000_000_000L / TICKS_A_SECOND;

  /** An instance is at full speed from this share of it. */
  public static final double ENOUGH = 0.9;

  /** Steady speed is the mean over a run's last seconds: this many, or half of a short run. */
  private static final double STEADY_SECONDS = 15;

  private final long launchNs;
  private final long[] servedBefore;
  private final long cycleLength;

  Curve(long launchNs, int[] servedInTick, long cycleLength) {
    this.cycleLength = cycleLength;
    this.launchNs = launchNs;
    servedBefore = new long[servedInTick.length + 1];
    for (int tick = 0; tick < servedInTick.length; tick++) {
      servedBefore[tick + 1] = servedBefore[tick] + servedInTick[tick];
    }
  }

  /**
   * What a start cost. An instance that never got to full speed has infinite figures.
   *
   * @param lostSeconds the time to full speed, less the time that the requests served until then
   *     take at full speed
   */
  public record Start(double secondsToFullSpeed, double lostSeconds) {
    public static final Start NEVER = new Start(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
  }

  /**
   * Finds the first moment from which both the next second and the rest of the run, each as a mean,
   * reach 90% of {@code fullSpeed} requests a second.
   */
  public Start start(double fullSpeed) {
    for (int tick = 0; fullSpeed > 0 && tick + TICKS_A_SECOND <= ticks(); tick++) {
      double slower = Math.min(rate(tick, tick + TICKS_A_SECOND), rate(tick, ticks()));
      if (slower >= ENOUGH * fullSpeed) {
        return new Start(seconds(tick), seconds(tick) - servedBefore[tick] / fullSpeed);
      }
    }
    return Start.NEVER;
  }

  /**
   * Requests a second from {@link #steadyFromSeconds} on. Requests differ in cost along their
   * cycle, so it counts the last whole cycles, if that period has one.
   */
  public double steadySpeed() {
    int from = tick(steadyFromSeconds());
    long served = servedBefore[ticks()] - servedBefore[from];
    long skipped = served < cycleLength ? 0 : served % cycleLength;
    long start = servedBefore[from] + skipped;
    while (skipped > 0 && servedBefore[from + 1] <= start) {
      from++;
    }
    return rate(from, ticks());
  }

  public double steadyFromSeconds() {
    return Math.max(lengthSeconds() / 2, lengthSeconds() - STEADY_SECONDS);
  }

  /** Requests a second between two moments after the launch. */
  public double speedBetween(double fromSeconds, double toSeconds) {
    return rate(tick(fromSeconds), tick(toSeconds));
  }

  /** Its answers in its first so many seconds. */
  public double servedIn(double seconds) {
    return servedBefore[tick(seconds)];
  }

  /** By {@link System#nanoTime}. */
  public long launchNs() {
    return launchNs;
  }

  /** The same answers on a clock that runs at a given pace at each {@link System#nanoTime}. */
  public Curve retimed(LongToDoubleFunction pace) {
    int[] served = new int[(int) (meanOverTime(pace) * ticks()) + 2];
    double now = 0;
    for (int tick = 0; tick < ticks(); tick++) {
      served[(int) now] += (int) (servedBefore[tick + 1] - servedBefore[tick]);
      now += pace.applyAsDouble(launchNs + tick * TICK_NS);
    }
    return new Curve(launchNs, Arrays.copyOf(served, (int) now), cycleLength);
  }

  private double meanOverTime(LongToDoubleFunction valueAtNs) {
    return IntStream.range(0, ticks())
        .mapToDouble(tick -> valueAtNs.applyAsDouble(launchNs + tick * TICK_NS))
        .average()
        .orElse(0);
  }

  public double secondsToFirstAnswer() {
    for (int tick = 1; tick <= ticks(); tick++) {
      if (servedBefore[tick] > 0) {
        return seconds(tick);
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  public double lengthSeconds() {
    return seconds(ticks());
  }

  private double rate(int from, int to) {
    return to <= from ? 0 : (servedBefore[to] - servedBefore[from]) / seconds(to - from);
  }

  private int ticks() {
    return servedBefore.length - 1;
  }

  private int tick(double seconds) {
    return (int) Math.min(ticks(), Math.max(0, Math.round(seconds * TICKS_A_SECOND)));
  }

  private static double seconds(int ticks) {
    return (double) ticks / TICKS_A_SECOND;
  }
}
