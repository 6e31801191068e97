package fleetwarm.node.serve;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Hash;

/**
 * When this node last purged each build. By that a client can tell whether what it had queued
 * before its first answer is older than the purge. Any thread may call it.
 */
final class PurgeDates {
  private final Workshop shop;
  private final Odometer odometer;

  PurgeDates(Workshop shop, String boot) {
    this.shop = shop;
    odometer = new Odometer(shop.shelf(), shop::nowMs, boot);
    shop.replica().withStore(store -> store.onPurge(build -> note(build, store)));
  }

  private void note(Hash build, Store store) {
    store.writeNote(nameOf(build), new ByteWriter().unsigned(odometer.readingMs()).toByteArray());
    odometer.save(store);
  }

  /** A reboot takes from each age the time since the last call. */
  void save() {
    shop.replica().withStore(odometer::save);
  }

  /** It may be too low, but is never too high. */
  long ageMs(Hash build) {
    byte[] date = shop.shelf().note(nameOf(build));
    return Math.max(1, odometer.readingMs() - (date == null ? 0 : new ByteReader(date).unsigned()));
  }

  private static String nameOf(Hash build) {
    return "purged at " + build;
  }
}
