package fleetwarm.app.tiering;

import fleetwarm.optimizer.Bets;
import fleetwarm.optimizer.Optimizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Compiles hot units, and drafts them for the cache. Each run takes one unit: from the hottest
 * band, in the order of this instance's lots, so that instances which start together divide the
 * work unasked. A unit that it compiles on behalf of a {@link Crowd} has the heat of all of them.
 */
final class Compiler implements Runnable {
  /** Units whose heat is within this power of two are equally urgent. */
  private static final int BAND_BITS = 3;

  /** After this many wrong guesses a unit is compiled with all of its paths. */
  private static final int GUESSES = 3;

  /** How long a unit waits for a crowd's code before it is compiled out of turn. */
  private static final long WAIT_NS = 180_000_000;

  /** In a smaller crowd, waiting for the others saves less than it costs. */
  private static final int CROWD_TO_WAIT_FOR = 16;

  private static final int RECHECK_MS = 15;

  private final Tiering tiering;
  private final Optimizer optimizer;
  private final Executor executor;
  private final @Nullable Drafts drafts;
  private final List<Unit> queue = new ArrayList<>();
  private long compiled;
  private long claimsMade;
  private long failed;

  /** What the compile thread posts for the gate. The result is null if there is no code. */
  record Compiled(
      Unit unit, int revision, Optimizer.@Nullable Result result, @Nullable Draft draft) {}

  Compiler(Tiering tiering, Optimizer optimizer, Executor executor, @Nullable Drafts drafts) {
    this.tiering = tiering;
    this.optimizer = optimizer;
    this.executor = executor;
    this.drafts = drafts;
  }

  /** Tells whether a unit's exits are past mending by another compile. */
  static boolean hasGivenUp(Unit unit) {
    return unit.wrongGuesses > GUESSES + 1;
  }

  void request(Unit unit, boolean early) {
    unit.early = early;
    unit.queuedNs = System.nanoTime();
    unit.queued = true;
    synchronized (this) {
      if (!queue.contains(unit)) {
        queue.add(unit);
      }
    }
    executor.execute(this);
  }

  @Override
  public void run() {
    Unit unit = awaitNext();
    if (unit == null) {
      return;
    }
    int revision = unit.revision;
    Optimizer.Result result = compile(unit);
    if (result == null || drafts == null) {
      tiering.post(new Compiled(unit, revision, result, null));
    } else {
      Draft draft = new Draft(unit, new Payload(revision, result.code()), result.claims());
      tiering.post(new Compiled(unit, revision, result, draft));
      drafts.add(draft);
    }
  }

  private Optimizer.@Nullable Result compile(Unit unit) {
    Optimizer.Result result;
    try {
      result =
          optimizer.compile(
              unit.routine(),
              unit.loopPc,
              new Bets(unit.wrongGuesses < GUESSES, !unit.isUnsteady()));
    } catch (RuntimeException e) {
      // Bytecode that no verifier has seen. The interpreter reports it if it matters.
      result = null;
    }
    count(result);
    return result;
  }

  private synchronized void count(Optimizer.@Nullable Result result) {
    if (result == null) {
      failed++;
    } else {
      compiled++;
      claimsMade += result.claims().size();
    }
  }

  /** Returns null only if nothing is queued. */
  private synchronized @Nullable Unit awaitNext() {
    Unit unit = takeNext();
    try {
      for (; unit == null && !queue.isEmpty(); unit = takeNext()) {
        wait(RECHECK_MS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return unit;
  }

  private @Nullable Unit takeNext() {
    long nowNs = System.nanoTime();
    int kept = 0;
    int best = -1;
    long bestRank = -1;
    for (int i = 0; i < queue.size(); i++) {
      Unit unit = queue.get(i);
      if (!unit.queued || !(unit.early ? tiering.isWarm(unit) : tiering.isHot(unit))) {
        unit.queued = false;
        continue;
      }
      long rank = rank(unit, nowNs);
      if (rank > bestRank) {
        best = kept;
        bestRank = rank;
      }
      queue.set(kept++, unit);
    }
    queue.subList(kept, queue.size()).clear();
    return best < 0 ? null : queue.remove(best);
  }

  /** The highest goes first. A unit that is to wait has a negative rank. */
  private long rank(Unit unit, long nowNs) {
    int crowd = tiering.crowd.size();
    long heat = unit.heat;
    if (tiering.crowd.goesFirst(unit, nowNs)) {
      heat *= crowd;
    } else if (crowd >= CROWD_TO_WAIT_FOR && nowNs - unit.queuedNs < WAIT_NS) {
      return -1;
    }
    int band = (Long.SIZE - Long.numberOfLeadingZeros(heat)) / BAND_BITS;
    return (long) band << Integer.SIZE | (Crowd.LOTS - unit.lot);
  }

  synchronized void addStatistics(Map<String, Number> statistics) {
    statistics.put("compiled_locally", compiled);
    statistics.put(
        "compile_cpu_ms", executor instanceof CompileThread thread ? thread.cpuNanos() / 1e6 : 0);
    statistics.put("claims_made", claimsMade);
    statistics.put("compiles_failed", failed);
    statistics.put("compiles_queued", queue.size());
  }
}
