package fleetwarm.lab.soak;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.services.WorkspaceOption;
import fleetwarm.lab.stock.Checked;
import fleetwarm.lab.stock.JobOptions;
import fleetwarm.lab.stock.Jvm;
import fleetwarm.lab.stock.JvmOptions;
import fleetwarm.lab.stock.Oracle;
import fleetwarm.lab.stock.Seeder;
import fleetwarm.lab.support.Background;
import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Seeds a cache, and then keeps warm instances busy on the stock JVM. It times nothing. */
@Command(
    name = "fleetwarm lab soak",
    description =
        "Keeps warm starts on the stock JVM under load, and checks every answer against plain"
            + " java's. A crash, a wrong answer or a start without cached code fails it.",
    footer = {
      "%nExamples:",
      "  fleetwarm lab soak --service shop --collector g1 --seconds 3600 --beside-a-seeder",
      "  fleetwarm lab soak --starts 1000 --at-once 4 --seconds 5"
    })
public final class SoakCommand implements Callable<Integer> {
  private static final int POLL_MS = 50;
  private static final int SILENCE_TIMEOUT_S = 120;
  private static final int PROGRESS_EVERY_S = 300;

  @Mixin JobOptions jobs = new JobOptions();
  @Mixin JvmOptions jvms = new JvmOptions();

  @Option(names = "--starts", description = "Warm starts. Every other one is ended by SIGTERM.")
  int starts = 1;

  @Option(names = "--at-once", description = "How many of them run at a time.")
  int atOnce = 1;

  @Option(names = "--seconds", description = "The load on each, from its first answer.")
  double seconds = 60;

  @Option(
      names = "--beside-a-seeder",
      description = "A second seeder gets the same load, and publishes to the first of them.")
  boolean besideASeeder;

  @Option(names = "--seeding-seconds", description = "The most that the first seeder may take.")
  long seedingSeconds = 1_200;

  @Mixin WorkspaceOption workspaceOption = new WorkspaceOption();

  private final AtomicInteger begun = new AtomicInteger();
  private final AtomicInteger failed = new AtomicInteger();
  private final AtomicLong answers = new AtomicLong();
  private final AtomicLong fewestInstalled = new AtomicLong(Long.MAX_VALUE);

  public static void main(String[] arguments) {
    Commands.runAndExit(new SoakCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (starts < 1 || atOnce < 1 || seconds <= 0) {
      throw new LabException("--starts, --at-once and --seconds must be more than 0");
    }
    try (Scratch scratch = new Scratch()) {
      Workspace workspace = workspaceOption.open(scratch);
      Oracle oracle = jvms.oracle(workspace);
      Checked training = oracle.check(jobs.training(workspace));
      Checked work = oracle.check(jobs.timed(workspace));
      Jvm jvm = jvms.jvm(workspace);
      System.out.printf("%s; %s%n", jobs, String.join(" ", jvm.options()));
      Cache cache = Nodes.start(scratch, 1).cache();
      Seeder.seed(
          jvm, training, cache, jvms.fleetwarmOptions(), Duration.ofSeconds(seedingSeconds));
      System.out.printf("seeded: %,d entries%n", cache.entries());

      List<Background<Integer>> lanes = new ArrayList<>();
      for (int lane = 0; lane < atOnce; lane++) {
        lanes.add(new Background<>("lane", () -> runWarmStarts(jvm, work, cache)));
      }
      if (besideASeeder) {
        Instance seeder = new Seeder(jvm, work, cache, jvms.fleetwarmOptions()).instance();
        soak("the seeder", seeder, true, "published_saved");
      }
      int ended = 0;
      for (Background<Integer> lane : lanes) {
        ended += lane.await();
      }
      System.out.printf(
          "%,d warm starts, %,d answers checked, at least %,d entries installed in each, %d failed%n",
          ended, answers.get(), fewestInstalled.get(), failed.get());
    }
    return failed.get() == 0 ? 0 : 1;
  }

  private int runWarmStarts(Jvm jvm, Checked work, Cache cache)
      throws IOException, InterruptedException {
    int count = 0;
    for (int start; (start = begun.incrementAndGet()) <= starts; count++) {
      Instance warm = jvm.cached(work, cache, jvms.fleetwarmOptions());
      long installed = soak("start " + start, warm, start % 2 == 0, "installed_from_cache");
      fewestInstalled.accumulateAndGet(installed, Math::min);
    }
    return count;
  }

  /** Returns the statistic which shows that the instance has shared code. */
  private long soak(String name, Instance instance, boolean terminate, String statistic)
      throws IOException, InterruptedException {
    boolean fellSilent = !keepBusy(name, instance);
    Outcome outcome = terminate ? instance.terminate() : instance.finish();
    answers.addAndGet(outcome.answersChecked());
    long shared = (long) outcome.statistic(statistic);
    String failure = outcome.failure();
    if (fellSilent) {
      failure = "it answered nothing for " + SILENCE_TIMEOUT_S + " s";
    } else if (failure == null && shared == 0) {
      failure = "it shared no code\n" + instance.messages();
    }
    if (failure != null) {
      failed.incrementAndGet();
    }
    System.out.printf(
        "%s: %,d answers in %.0f s, %,d %s, %.0f MB resident at most%s%n",
        name,
        outcome.answersChecked(),
        outcome.curve().lengthSeconds(),
        shared,
        statistic,
        outcome.peakResidentMb(),
        failure == null ? "" : ", FAILED: " + failure);
    return shared;
  }

  /** Returns false if the instance hangs. */
  private boolean keepBusy(String name, Instance instance) throws InterruptedException {
    long lastAnswerNs = System.nanoTime();
    long firstAnswerNs = lastAnswerNs;
    int progressAtS = PROGRESS_EVERY_S;
    for (long seen = 0; !instance.hasFailed(); Thread.sleep(POLL_MS)) {
      long nowNs = System.nanoTime();
      if (seen == 0) {
        firstAnswerNs = nowNs;
      }
      if (instance.answers() > seen) {
        seen = instance.answers();
        lastAnswerNs = nowNs;
      } else if (nowNs - lastAnswerNs > TimeUnit.SECONDS.toNanos(SILENCE_TIMEOUT_S)) {
        return false;
      }
      double busyS = (nowNs - firstAnswerNs) / 1e9;
      if (busyS >= seconds) {
        break;
      }
      if (busyS >= progressAtS) {
        System.out.printf(
            "  %s at %d s: %,d answers, %.0f MB resident%n",
            name, progressAtS, seen, instance.residentMb());
        progressAtS += PROGRESS_EVERY_S;
      }
    }
    return true;
  }
}
