package fleetwarm.node.replica;

import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * What a replica is handed besides its store.
 *
 * @param clockMs a clock that never goes back; its origin is of no account
 * @param random the source of run and cluster ids, which must differ from start to start
 */
public record Host(
    LongSupplier clockMs, Network network, RandomGenerator random, Consumer<String> log) {
  long nowMs() {
    return clockMs.getAsLong();
  }

  /** A random id, never 0. */
  long newId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }
}
