package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Sealer;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.slf4j.Logger;

/**
 * The store, keys, threads, resources and clock that all parts of serving share.
 *
 * @param workers for short work that a client waits for
 * @param bulk for the feeds of builds that gain much, and other work that may wait behind them
 * @param presses for building packs, which takes seconds
 * @param clockMs never goes back
 */
public record ServingContext(
    Shelf shelf,
    Sealer sealer,
    ReplicaThread replica,
    Executor workers,
    Executor bulk,
    Executor presses,
    Resources room,
    LongSupplier clockMs,
    Logger log) {
  boolean hasRoom(BuildId build, boolean forPack) {
    boolean isLarge = room.isLarge(shelf.build(build.fingerprint()));
    return room.spool.hasRoom(
        !forPack ? Spool.Use.FEED : isLarge ? Spool.Use.LARGE_PACK : Spool.Use.SMALL_PACK);
  }

  boolean isRetired(BuildId build) {
    return shelf.build(build.fingerprint()).id().epoch() > build.epoch();
  }

  /** See {@link Steps#begin}. */
  Runnable begin(Steps.Step step) {
    return room.steps.begin(step);
  }

  long nowMs() {
    return clockMs.getAsLong();
  }
}
