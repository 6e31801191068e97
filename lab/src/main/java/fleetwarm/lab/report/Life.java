package fleetwarm.lab.report;

import com.google.gson.JsonObject;
import fleetwarm.lab.measure.Spent;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Oddity;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one instance of a rollout was, and how it did.
 *
 * @param course null unless it had a core to itself
 * @param statistics what it wrote for {@code --stats}
 * @param failure null if it answered every request rightly and ended cleanly
 */
public record Life(
    Role role,
    Setup setup,
    Timing timing,
    @Nullable Course course,
    long answersChecked,
    double peakResidentMb,
    double compilerCpuSeconds,
    JsonObject statistics,
    @Nullable String failure) {
  public static final double STEP_SECONDS = 0.25;

  /** Few enough that a long cache-free run has finished its warm-up before them. */
  private static final int LAST_STEPS = 40;

  public enum Role {
    CANARY,
    /** Was running when the rollout began. */
    RUNNING,
    NEW,
    /** Starts among the new ones, without the cache. */
    CONTROL,
    /** A twin of a new instance, run afterwards without the cache. */
    CACHE_FREE
  }

  public record Setup(
      int build, Mix mix, Oddity oddity, boolean lateChanges, int shard, boolean seeds) {}

  /**
   * A start judged by the instance's own steady speed, for machines whose cores drift apart.
   *
   * @param steadySpeed requests a second at the end of its run
   */
  public record ByOwnSpeed(double steadySpeed, double secondsToFullSpeed, double lostSeconds) {}

  /**
   * Where its time went, uncorrected.
   *
   * @param agentSeconds from its launch until a thread of fleetwarm's ran
   * @param warmUp until it held its own steady speed; null if it never did
   */
  public record Course(
      double agentSeconds,
      double firstAnswerSeconds,
      @Nullable Spent warmUp,
      Spent whileTimed,
      Map<String, Double> cpuSecondsByThread) {}

  /**
   * When it was launched, and how fast it was from then on.
   *
   * @param launchSeconds after the start of the rollout
   * @param sharers the busy instances on its core, itself included
   * @param fullSpeed requests a second, on its share of the core
   * @param percentOfFullSpeed for each step of time after its launch
   */
  public record Timing(
      double launchSeconds,
      int sharers,
      double fullSpeed,
      double secondsToFullSpeed,
      double lostSeconds,
      ByOwnSpeed byOwnSpeed,
      int[] percentOfFullSpeed) {

    /** The time for which it was timed, less the time that its answers take at full speed. */
    double shortfallSeconds() {
      return shortfallSeconds(1);
    }

    /** The same at so much of full speed. */
    double shortfallSeconds(double share) {
      return (percentOfFullSpeed.length - Arrays.stream(percentOfFullSpeed).sum() / share / 100)
          * STEP_SECONDS;
    }

    /** Its speed in each of so many steps. After its timing ends, that of its last seconds. */
    double[] capacity(int steps) {
      int timed = percentOfFullSpeed.length;
      int from = Math.max(timed * 3 / 4, timed - LAST_STEPS);
      double last = Arrays.stream(percentOfFullSpeed, from, timed).average().orElse(0);
      double[] capacity = new double[steps];
      Arrays.setAll(capacity, step -> (step < timed ? percentOfFullSpeed[step] : last) / 100.0);
      return capacity;
    }
  }

  /** A figure from the statistics, or 0 if they lack it. */
  public double statistic(String key) {
    return statistics.has(key) ? statistics.get(key).getAsDouble() : 0;
  }
}
