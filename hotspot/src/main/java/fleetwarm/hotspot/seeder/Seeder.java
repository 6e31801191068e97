package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.graal.Graal;
import fleetwarm.hotspot.graal.Origins;
import fleetwarm.hotspot.graal.Unnameable;
import fleetwarm.hotspot.instance.MethodSlot;
import fleetwarm.hotspot.instance.Methods;
import fleetwarm.hotspot.instance.Role;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.Slot;
import fleetwarm.sharing.Turn;
import java.io.PrintStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the service's hot methods in rounds, and runs the code itself. So it meets the lost bets
 * that instances would, and publishes better code in their place.
 */
public final class Seeder implements Role {
  static final int MAX_COMPILES = 8;

  private static final long CENSUS_NS = 250_000_000;

  /** The service runs undisturbed for so long before the first round, and between rounds. */
  private static final long FIRST_QUIET_NS = 15_000_000_000L;

  private static final long QUIET_NS = 3_000_000_000L;

  /** How long an exit waits for the last round: by itself, and after a signal. */
  private static final long LAST_ROUND_NS = 600_000_000_000L;

  private static final long SAVE_MS = 20_000;

  private final Sharing<World> sharing;
  private final Methods methods;
  private final Origins origins;
  private final Census census;
  private final Workers workers;
  private final PrintStream log;
  private final List<Job> jobs = new ArrayList<>();
  private final Map<String, Integer> leftToC2 = new TreeMap<>();
  private final ArrayDeque<Job> round = new ArrayDeque<>();
  private long nextCensusNs = System.nanoTime();
  private long nextRoundNs = nextCensusNs + FIRST_QUIET_NS;
  private boolean disturbed;
  private int rounds;
  private boolean finishing;
  private long finishByNs;

  private Seeder(
      Vm vm,
      Sharing<World> sharing,
      Methods methods,
      List<String> publicPatterns,
      Runnable wake,
      PrintStream log) {
    this.sharing = sharing;
    this.methods = methods;
    this.log = log;
    origins = new Origins(vm);
    census = new Census(vm);
    workers = new Workers(() -> new Graal(vm, origins, publicPatterns), wake);
  }

  public static Role start(
      Vm vm,
      Sharing<World> sharing,
      Methods methods,
      List<String> publicPatterns,
      Runnable wake,
      PrintStream log) {
    vm.openToCompiler(compilerModule());
    return new Seeder(vm, sharing, methods, publicPatterns, wake, log);
  }

  private static Module compilerModule() {
    try {
      return Class.forName("jdk.graal.compiler.debug.GraalError").getModule();
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("Graal is missing from the installation", e);
    }
  }

  @Override
  public void work(long nowNs) {
    for (Workers.Done done = workers.poll(); done != null; done = workers.poll()) {
      take(done, nowNs);
    }
    if (nowNs - nextCensusNs >= 0) {
      count(nowNs);
    }
    if (!round.isEmpty() || workers.isBusy()) {
      nextRoundNs = nowNs + QUIET_NS;
    } else if (nowNs - nextRoundNs >= 0 && !sharing.awaitsPack() && !finishing) {
      plan(nowNs, nowNs - QUIET_NS / 2);
    }
    while (!round.isEmpty() && workers.hasRoom() && isDue(round.peek(), nowNs)) {
      start(round.remove());
    }
  }

  private void count(long nowNs) {
    for (Census.Watched hot : census.take(nowNs, disturbed)) {
      Routine routine = origins.routineOf(hot.method);
      if (routine == null) {
        leftToC2.merge("generated", 1, Integer::sum);
      } else if (hot.method.level() != 1) {
        jobs.add(new Job(hot, methods.slotOf(routine, hot.method, sharing), nowNs - QUIET_NS));
      }
    }
    disturbed = workers.isBusy();
    long saved = 0;
    for (Job job : jobs) {
      job.lackingSinceNs = job.slot.slot().installed() == null ? job.lackingSinceNs : nowNs;
      saved += job.isSaved() ? 1 : 0;
    }
    sharing.reportSeeded(
        (rounds < 2 && !finishing) || jobs.isEmpty() ? 0 : (double) saved / jobs.size());
    nextCensusNs = nowNs + Math.max(CENSUS_NS, 4 * (System.nanoTime() - nowNs));
  }

  /** Small methods first: whether Graal inlines a method depends on how large its own code was. */
  private void plan(long nowNs, long lackingBeforeNs) {
    List<Job> due = new ArrayList<>();
    for (Job job : jobs) {
      Slot<World> slot = job.slot.slot();
      if (job.turn == null
          && !job.isGivenUp()
          && slot.installed() == null
          && !slot.isSupplied()
          && job.lackingSinceNs - lackingBeforeNs <= 0) {
        job.turn = slot.turnToSeed(nowNs);
        due.add(job);
      }
    }
    due.sort(
        Comparator.comparingLong((Job job) -> Objects.requireNonNull(job.turn).notBeforeNs())
            .thenComparingInt(job -> job.watched.method.codeSize()));
    round.addAll(due);
    rounds++;
    nextRoundNs = nowNs + QUIET_NS;
  }

  private boolean isDue(Job job, long nowNs) {
    return finishing || nowNs - Objects.requireNonNull(job.turn).notBeforeNs() >= 0;
  }

  private void start(Job job) {
    if (job.slot.slot().installed() != null || job.slot.slot().isSupplied()) {
      job.turn = null;
      return;
    }
    job.compiles++;
    disturbed = true;
    workers.start(job, census.earlyFor(job.watched));
  }

  private void take(Workers.Done done, long nowNs) {
    Job job = done.job();
    Turn turn = Objects.requireNonNull(job.turn);
    job.turn = null;
    job.lackingSinceNs = nowNs;
    if (done.code() != null) {
      job.slot.slot().submit(done.code(), turn, job.watched.method.calls(), nowNs);
    } else {
      job.failure =
          done.failure() instanceof Unnameable unnameable
              ? "it needs what other processes cannot name (" + unnameable.getMessage() + ")"
              : "Graal failed on it (" + done.failure() + ")";
      leftToC2.merge(
          done.failure() instanceof Unnameable unnameable ? unnameable.kind() : "failed",
          1,
          Integer::sum);
    }
  }

  @Override
  public boolean finish(long nowNs, boolean hurried) {
    if (!finishing) {
      finishing = true;
      finishByNs = nowNs + (hurried ? 0 : LAST_ROUND_NS);
      count(nowNs);
      round.forEach(job -> job.turn = null);
      round.clear();
    }
    // Code can be lost during the last round too.
    if (round.isEmpty() && !workers.isBusy()) {
      plan(nowNs, nowNs);
    }
    if ((!round.isEmpty() || workers.isBusy()) && nowNs - finishByNs < 0) {
      return false;
    }
    try {
      String problem = sharing.save(SAVE_MS);
      if (!problem.isEmpty()) {
        log.println("fleetwarm: not all code was saved: " + problem);
      }
      count(nowNs);
      sharing.save(SAVE_MS); // For the last report.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return true;
  }

  @Override
  public @Nullable String failureOf(MethodSlot slot) {
    return jobs.stream()
        .filter(job -> job.slot == slot && job.failure != null)
        .map(job -> job.failure)
        .findAny()
        .orElse(null);
  }

  @Override
  public void addStatistics(Map<String, Number> statistics) {
    statistics.put("compiled_locally", workers.compiled());
    statistics.put("compile_cpu_ms", workers.cpuNs() / 1e6);
    leftToC2.forEach(
        (reason, count) -> statistics.put("not_shared_" + reason.replace(' ', '_'), count));
  }
}
