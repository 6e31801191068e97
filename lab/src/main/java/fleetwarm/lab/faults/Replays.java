package fleetwarm.lab.faults;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.services.Guest;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Oddity;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Real instances of two builds, with late plugin loads and flag flips, whose every answer is
 * compared with the stock JVM's. Any thread may call it.
 */
final class Replays {
  private static final int LEAST_SECONDS = 4;
  private static final int LEAST_ANSWERS = 5_000;

  /** An instance that has not given its answers by then counts as blocked. */
  private static final int MOST_SECONDS = 90;

  private static final int POLL_MS = 100;

  private final Launcher launcher;
  private final List<Workload> workloads;
  private final AtomicInteger started = new AtomicInteger();

  Replays(Sample sample, Scratch scratch) throws IOException, InterruptedException {
    launcher = new Launcher(scratch, Cores.divide(null, 1));
    Guest first = sample.ordinary();
    workloads =
        List.of(
            sample.workload(first, new Traffic(Mix.RETAIL, 1, true)),
            sample.workload(first.withBuild(2), new Traffic(Mix.RETAIL, 1, true)),
            sample.workload(first.withOddity(Oddity.OTHER_FEE), new Traffic(Mix.TRAVEL, 1, true)));
  }

  /** Runs the next instance from its start to its end. */
  void runOne(Cache cache, Recorder recorder) throws IOException, InterruptedException {
    int turn = started.getAndIncrement();
    Workload workload = workloads.get(turn % workloads.size()).onShard(Guest.FIRST_SHARD + turn);
    long startUs = recorder.nowUs();
    Instance instance = launcher.cached(Cores.ALL, workload, cache);
    while (!instance.hasFailed() && !isDone(instance.curve())) {
      Thread.sleep(POLL_MS);
    }
    Outcome outcome = instance.finish();
    String failure = outcome.failure();
    if (failure == null && answers(outcome.curve()) < LEAST_ANSWERS) {
      failure = "blocked: " + answers(outcome.curve()) + " answers in " + MOST_SECONDS + " s";
    }
    recorder.add(
        new Event.Replay(
            startUs,
            recorder.nowUs(),
            workload.guest().build(),
            failure == null ? outcome.statistics().get("fingerprint").getAsString() : "",
            outcome.answersChecked(),
            Math.round(1000 * Math.min(MOST_SECONDS, outcome.curve().secondsToFirstAnswer())),
            Math.round(outcome.statistic("compiled_locally")),
            Math.round(outcome.statistic("installed_from_cache")),
            failure));
  }

  private static boolean isDone(Curve curve) {
    double seconds = curve.lengthSeconds();
    return seconds >= MOST_SECONDS || (seconds >= LEAST_SECONDS && answers(curve) >= LEAST_ANSWERS);
  }

  private static long answers(Curve curve) {
    return Math.round(curve.speedBetween(0, curve.lengthSeconds()) * curve.lengthSeconds());
  }
}
