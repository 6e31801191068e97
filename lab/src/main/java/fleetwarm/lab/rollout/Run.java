package fleetwarm.lab.rollout;

import com.google.gson.JsonPrimitive;
import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Threads;
import fleetwarm.lab.measure.Timeline;
import fleetwarm.lab.report.Life;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A member's finished run, yet to be judged by the full speed of cache-free ones.
 *
 * @param sharers the busy instances on its core, itself included
 * @param timeline null unless it had a core to itself
 */
record Run(
    Life.Role role,
    Member member,
    double launchSeconds,
    int sharers,
    Outcome outcome,
    @Nullable Timeline timeline) {
  Life judge(List<Run> cacheFree) {
    double fullSpeed = fullSpeedOfACore(cacheFree) / sharers;
    Curve curve = curve();
    Curve.Start start = curve.start(fullSpeed);
    Curve.Start own = curve.start(curve.steadySpeed());
    int[] percents =
        IntStream.range(0, (int) (curve.lengthSeconds() / Life.STEP_SECONDS))
            .mapToDouble(
                step ->
                    curve.speedBetween(step * Life.STEP_SECONDS, (step + 1) * Life.STEP_SECONDS))
            .mapToInt(speed -> (int) Math.round(100 * speed / fullSpeed))
            .toArray();
    Member.Variant variant = member.variant();
    return new Life(
        role,
        new Life.Setup(
            variant.build(),
            variant.traffic().mix(),
            variant.oddity(),
            variant.traffic().lateChanges(),
            member.shard(),
            member.seeding() == Member.Seeding.ALWAYS || wasChosen()),
        new Life.Timing(
            launchSeconds,
            sharers,
            fullSpeed,
            start.secondsToFullSpeed(),
            start.lostSeconds(),
            new Life.ByOwnSpeed(curve.steadySpeed(), own.secondsToFullSpeed(), own.lostSeconds()),
            percents),
        timeline == null ? null : course(timeline, own.secondsToFullSpeed()),
        outcome.answersChecked(),
        outcome.peakResidentMb(),
        outcome.compilerSeconds(),
        outcome.statistics(),
        outcome.failure());
  }

  /** Corrected for drift, if that is known. */
  private Curve curve() {
    return timeline == null ? outcome.curve() : timeline.curve();
  }

  private Life.Course course(Timeline run, double warmUpSeconds) {
    return new Life.Course(
        run.secondsUntilFirstRun(Threads.OURS),
        run.uncorrected().secondsToFirstAnswer(),
        Double.isFinite(warmUpSeconds) ? run.spentUntil(warmUpSeconds) : null,
        run.spentUntil(Double.POSITIVE_INFINITY),
        outcome.cpuSecondsByThread());
  }

  private boolean wasChosen() {
    return new JsonPrimitive("seeder").equals(outcome.statistics().get("role"));
  }

  /** The mean of the cache-free runs that did this kind of work, or of all if none did. */
  private double fullSpeedOfACore(List<Run> cacheFree) {
    String label = member.variant().label();
    List<Run> alike =
        cacheFree.stream().filter(run -> run.member.variant().label().equals(label)).toList();
    return (alike.isEmpty() ? cacheFree : alike)
        .stream()
            .mapToDouble(run -> run.curve().steadySpeed() * run.sharers)
            .average()
            .orElseThrow();
  }
}
