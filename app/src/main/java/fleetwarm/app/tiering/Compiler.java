package fleetwarm.app.tiering;

import fleetwarm.optimizer.Optimizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Compiles hot units, and publishes them. Each run takes one unit: from the hottest band, in this
 * instance's own random order, so that instances which start together divide the work unasked.
 */
final class Compiler implements Runnable {
  /** Units whose heat is within this power of two are equally urgent. */
  private static final int BAND_BITS = 3;

  /** After this many wrong guesses a unit is compiled with all of its paths. */
  private static final int GUESSES = 3;

  private final Tiering tiering;
  private final Optimizer optimizer;
  private final Executor executor;
  private final @Nullable Cache cache;
  private final List<Unit> queue = new ArrayList<>();
  private long compiled;
  private long claimsMade;
  private long failed;

  /** What the compile thread posts for the gate. The result is null if there is no code. */
  record Compiled(Unit unit, int revision, Optimizer.@Nullable Result result) {}

  Compiler(Tiering tiering, Optimizer optimizer, Executor executor, @Nullable Cache cache) {
    this.tiering = tiering;
    this.optimizer = optimizer;
    this.executor = executor;
    this.cache = cache;
  }

  /** Tells whether a unit's exits are past mending by another compile. */
  static boolean hasGivenUp(Unit unit) {
    return unit.wrongGuesses > GUESSES + 1;
  }

  void request(Unit unit) {
    unit.queued = true;
    unit.lot = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    synchronized (this) {
      if (!queue.contains(unit)) {
        queue.add(unit);
      }
    }
    executor.execute(this);
  }

  @Override
  public void run() {
    Unit unit = takeNext();
    if (unit == null) {
      return;
    }
    int revision = unit.revision;
    Optimizer.Result result = compile(unit);
    tiering.post(new Compiled(unit, revision, result));
    if (result != null && cache != null) {
      cache.publish(
          unit.name,
          unit.heat,
          new Payload(revision, result.code()).write(),
          result.claims().parts());
    }
  }

  private Optimizer.@Nullable Result compile(Unit unit) {
    Optimizer.Result result;
    try {
      result = optimizer.compile(unit.routine(), unit.loopPc, unit.wrongGuesses < GUESSES);
    } catch (RuntimeException e) {
      result =
          null; // Bytecode that no verifier has seen. The interpreter reports it if it matters.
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

  private synchronized @Nullable Unit takeNext() {
    int kept = 0;
    int best = -1;
    long bestRank = -1;
    for (int i = 0; i < queue.size(); i++) {
      Unit unit = queue.get(i);
      if (!unit.queued || !tiering.isHot(unit)) {
        unit.queued = false;
        continue;
      }
      int band = (Integer.SIZE - Integer.numberOfLeadingZeros(unit.heat)) / BAND_BITS;
      long rank = (long) band << Integer.SIZE | unit.lot;
      if (rank > bestRank) {
        best = kept;
        bestRank = rank;
      }
      queue.set(kept++, unit);
    }
    queue.subList(kept, queue.size()).clear();
    return best < 0 ? null : queue.remove(best);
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
