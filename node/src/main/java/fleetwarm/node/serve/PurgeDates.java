package fleetwarm.node.serve;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Shelf;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Hash;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * When this node last purged each build. By that a client can tell whether what it had queued
 * before its first answer is older than the purge. Any thread may call it.
 */
final class PurgeDates {
  private final Shelf shelf;
  private final InstantSource wallClock;

  private final LongSupplier clockMs;

  /** The purges of this process, by a clock that nobody sets. */
  private final Map<Hash, Long> purgedAtMs = new ConcurrentHashMap<>();

  PurgeDates(Workshop shop, InstantSource wallClock) {
    clockMs = shop::nowMs;
    shelf = shop.shelf();
    this.wallClock = wallClock;
    shop.replica().withStore(store -> store.onPurge(build -> note(build, store)));
  }

  private void note(Hash build, Store store) {
    purgedAtMs.put(build, clockMs.getAsLong());
    store.writeNote(nameOf(build), new ByteWriter().unsigned(wallClock.millis()).toByteArray());
  }

  /** Only an age leaves the node, so no two clocks need agree. */
  long ageMs(Hash build) {
    Long atMs = purgedAtMs.get(build);
    if (atMs != null) {
      return Math.max(1, clockMs.getAsLong() - atMs);
    }
    byte[] date = shelf.note(nameOf(build));
    return Math.max(1, wallClock.millis() - (date == null ? 0 : new ByteReader(date).unsigned()));
  }

  private static String nameOf(Hash build) {
    return "purged " + build;
  }
}
