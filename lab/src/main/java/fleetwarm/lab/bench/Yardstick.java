package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Patience;
import java.io.IOException;

/**
 * A long-running cache-free instance, whose throughput is full speed.
 *
 * <p>On a shared machine that throughput drifts by a third within a minute, which would decide
 * whether a later start "reaches 90%". So the yardstick stays alive, all but idle, and after each
 * later run the two share their core for a few seconds. Whatever slows one then slows the other.
 */
final class Yardstick {
  private static final int SETTLE_MS = 500;
  private static final int SIDE_BY_SIDE_MS = 3_000;

  private final Instance cacheFree;

  /** Returns once the instance has warmed up. */
  Yardstick(String name, Instance cacheFree, Patience patience)
      throws IOException, InterruptedException {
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
    long byCacheFree = cacheFree.answers();
    long byOther = other.answers();
    Thread.sleep(SIDE_BY_SIDE_MS);
    double share = (double) (other.answers() - byOther) / (cacheFree.answers() - byCacheFree);
    cacheFree.ease();
    return new Timed(other.finish().orThrow(), share, cacheFree.curve().steadySpeed());
  }

  /** Ends the yardstick, and returns its own start. */
  Timed finish() throws IOException, InterruptedException {
    return new Timed(cacheFree.finish().orThrow(), 1, cacheFree.curve().steadySpeed());
  }
}
