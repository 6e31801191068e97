package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps one channel's tallies across restarts, and sets how thinly instances sample for them. */
final class Reports {
  private static final long SAVE_INTERVAL_MS = 10_000;

  /** Of the instances that boot in one interval, about so many report on each variant. */
  private static final int REPORTS_WANTED = 16;

  /** A reader can name any number of cohorts. The tallies of further ones are not stored. */
  private static final int STORED_COHORTS = 8;

  private static final String NOTES = "tallies ";

  final Tallies tallies;

  private final Workshop shop;
  private final BuildId build;
  private final String note;
  private final AtomicInteger recentBoots = new AtomicInteger();
  private final AtomicInteger publishersBoots = new AtomicInteger();
  private long savedVersion;
  private long savedAtMs;

  Reports(Workshop shop, BuildId build, String cohort) {
    this.shop = shop;
    this.build = build;
    note = NOTES + cohort;
    tallies = new Tallies(shop.shelf().note(build, note));
    savedAtMs = shop.nowMs();
  }

  void countBoot(boolean isReader) {
    publishersBoots.addAndGet(isReader ? 0 : 1);
    recentBoots.incrementAndGet();
  }

  int recentBoots() {
    return recentBoots.get();
  }

  int publishersBoots() {
    return publishersBoots.get();
  }

  int oneIn() {
    return 1 + recentBoots.get() / REPORTS_WANTED;
  }

  /** Only the channel's worker calls this, and the next. */
  void saveIfDue() {
    if (shop.nowMs() - savedAtMs < SAVE_INTERVAL_MS) {
      return;
    }
    savedAtMs = shop.nowMs();
    recentBoots.updateAndGet(boots -> boots / 2);
    publishersBoots.updateAndGet(boots -> boots / 2);
    save();
  }

  void save() {
    long version = tallies.version();
    if (version != savedVersion) {
      savedVersion = version;
      byte[] bytes = tallies.encode();
      shop.replica().withStore(store -> write(store, bytes));
    }
  }

  /** No quota counts them, so a full node takes none. */
  private void write(Store store, byte[] bytes) {
    if (shop.room().quotas.whyNodeIsFull(store.bytes(), store.freeBytes()) == null) {
      Set<String> stored = store.noteNames(build, NOTES, STORED_COHORTS);
      if (stored.contains(note) || stored.size() < STORED_COHORTS) {
        store.writeNote(build, note, bytes);
      }
    }
  }
}
