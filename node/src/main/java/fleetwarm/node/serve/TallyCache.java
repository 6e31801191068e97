package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Request.Outcome;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the tallies that were used last in memory, and all in the store. Whoever adds to it makes
 * the room at once, so no rate of requests can take it past its budget. Any thread may call it.
 */
final class TallyCache {
  private static final long SAVE_INTERVAL_MS = 10_000;
  private static final long HEAP_BYTES_WHEN_EMPTY = 512;

  /** A reader can name any number of cohorts. The tallies of further ones are not stored. */
  private static final int STORED_COHORTS = 8;

  private static final String NOTES = "tallies ";

  private record Key(BuildId build, String note) {}

  private static final class Kept {
    final Key key;
    final Tallies tallies;
    long countedBytes;
    long savedVersion;
    long savedAtMs;

    Kept(Key key, Tallies tallies, long nowMs) {
      this.key = key;
      this.tallies = tallies;
      savedAtMs = nowMs;
    }
  }

  private final ServingContext context;
  private final Map<Key, Kept> oldestFirst = new LinkedHashMap<>(16, 0.75f, true);
  private final AtomicLong unsavedBytes = new AtomicLong();
  private long heapBytes;

  TallyCache(ServingContext context) {
    this.context = context;
  }

  /** It may read the disk, as may the next. */
  Tallies of(BuildId build, String cohort) {
    return count(load(build, cohort));
  }

  void add(BuildId build, String cohort, List<Outcome> outcomes, long entries) {
    Kept kept = load(build, cohort);
    kept.tallies.add(outcomes, entries);
    count(kept);
  }

  private Kept load(BuildId build, String cohort) {
    Key key = new Key(build, NOTES + cohort);
    Kept kept = find(key);
    return kept != null ? kept : keep(key, new Tallies(context.shelf().note(build, key.note())));
  }

  private synchronized @Nullable Kept find(Key key) {
    return oldestFirst.get(key);
  }

  private synchronized Kept keep(Key key, Tallies loaded) {
    return oldestFirst.computeIfAbsent(key, absent -> new Kept(key, loaded, context.nowMs()));
  }

  private synchronized Tallies count(Kept kept) {
    if (kept.equals(oldestFirst.get(kept.key))) {
      heapBytes -= kept.countedBytes;
      kept.countedBytes = HEAP_BYTES_WHEN_EMPTY + kept.tallies.heapBytes();
      heapBytes += kept.countedBytes;
    }
    Iterator<Kept> all = oldestFirst.values().iterator();
    while (heapBytes > context.room().budgets.talliesBytes()) {
      Kept oldest = all.next();
      all.remove();
      heapBytes -= oldest.countedBytes;
      save(oldest);
    }
    return kept.tallies;
  }

  /** Saves what is due, and forgets retired builds. Call it every second. */
  synchronized void tend() {
    for (Iterator<Kept> all = oldestFirst.values().iterator(); all.hasNext(); ) {
      Kept kept = all.next();
      if (context.isRetired(kept.key.build())) {
        all.remove();
        heapBytes -= kept.countedBytes;
      } else if (context.nowMs() - kept.savedAtMs >= SAVE_INTERVAL_MS) {
        save(kept);
      }
    }
  }

  synchronized long heapBytes() {
    return heapBytes;
  }

  /** Reports only rank variants, so they are dropped sooner than pile up before a busy store. */
  private void save(Kept kept) {
    long version = kept.tallies.version();
    if (version != kept.savedVersion
        && unsavedBytes.get() < context.room().budgets.talliesBytes()) {
      kept.savedVersion = version;
      kept.savedAtMs = context.nowMs();
      Key key = kept.key;
      byte[] bytes = kept.tallies.encode();
      unsavedBytes.addAndGet(bytes.length);
      context.replica().withStore(store -> write(store, key, bytes));
    }
  }

  /** No quota counts them, so a full node takes none. */
  private void write(Store store, Key key, byte[] bytes) {
    if (context.room().quotas.whyNodeIsFull(store.bytes(), store.freeBytes()) == null) {
      Set<String> stored = store.noteNames(key.build(), NOTES, STORED_COHORTS);
      if (stored.contains(key.note()) || stored.size() < STORED_COHORTS) {
        store.writeNote(key.build(), key.note(), bytes);
      }
    }
    store.whenDurable(() -> unsavedBytes.addAndGet(-bytes.length));
  }
}
