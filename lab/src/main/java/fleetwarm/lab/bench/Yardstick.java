package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Patience;
import java.io.IOException;
import java.util.function.DoubleSupplier;

/**
 * A long-running cache-free instance, whose throughput is full speed.
 *
 * <p>On a shared machine that throughput drifts by a third within a minute, which would decide
 * whether a later start "reaches 90%". So the yardstick stays alive, paused, and after each later
 * run the two share their core for a few seconds. Whatever slows one then slows the other.
 */
final class Yardstick {
  private static final int SETTLE_MS = 500;

  private final Instance cacheFree;
  private final int sideBySideMs;

  /** Returns once the instance has warmed up. */
  Yardstick(String name, Instance cacheFree, Patience patience)
      throws IOException, InterruptedException {
    this(name, cacheFree, patience, 3);
  }

  Yardstick(String name, Instance cacheFree, Patience patience, int sideBySideSeconds)
      throws IOException, InterruptedException {
    this.sideBySideMs = 1_000 * sideBySideSeconds;
    this.cacheFree = cacheFree;
    patience.awaitSteady(name, cacheFree);
  }

  /** Runs an instance that has just been launched on the yardstick's core to its end. */
  Timed time(String name, Instance other, Patience patience)
      throws IOException, InterruptedException {
    patience.awaitSteady(name, other);
    cacheFree.resume();
    other.resume();
    Thread.sleep(SETTLE_MS);
    DoubleSupplier ofCacheFree = answersPerCpuSecond(cacheFree);
    DoubleSupplier ofOther = answersPerCpuSecond(other);
    Thread.sleep(sideBySideMs);
    double share = ofOther.getAsDouble() / ofCacheFree.getAsDouble();
    cacheFree.pause();
    return new Timed(other.finish().orThrow(), share, cacheFree.curve().steadySpeed());
  }

  /** From now on. The scheduler shares a core between threads, and not between processes. */
  private static DoubleSupplier answersPerCpuSecond(Instance instance) {
    long answers = instance.answers();
    double cpuSeconds = instance.cpuSeconds();
    return () -> (instance.answers() - answers) / (instance.cpuSeconds() - cpuSeconds);
  }

  Curve curve() {
    return cacheFree.curve();
  }

  /** Ends the yardstick, and returns its own start. */
  Timed finish() throws IOException, InterruptedException {
    return new Timed(cacheFree.finish().orThrow(), 1, cacheFree.curve().steadySpeed());
  }
}
