package fleetwarm.app.tiering;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Holds publishes back until the boot pack is in and this instance's turn has come, so that a crowd
 * which compiles the same routines publishes each of them only a few times. Its thread starts with
 * the first draft that must wait. Any thread may call it.
 */
final class Drafts extends Thread {
  private static final int TICK_MS = 50;
  private static final int MAX_HELD = 65_536;

  /** The rest stay here while those are being saved, since only here can they be withdrawn. */
  private static final int MAX_RELEASED = 256;

  /** An exit encodes only so many for a cache that is known to be away. */
  private static final int LAST_TRIES = 16;

  private final Cache cache;
  private final Crowd crowd;

  // Guarded by this.
  private final List<Draft> held = new ArrayList<>();
  private boolean started;
  private long withdrawn;

  /** Held while publishing, so that a flush leaves nothing on its way to the cache. */
  private final Object releasing = new Object();

  Drafts(Cache cache, Crowd crowd) {
    super("fleetwarm-drafts");
    setDaemon(true);
    this.cache = cache;
    this.crowd = crowd;
  }

  void add(Draft draft) {
    if (crowd.size() == 1) {
      draft.publishTo(cache);
    } else {
      hold(draft);
    }
  }

  private synchronized void hold(Draft draft) {
    if (held.size() == MAX_HELD) {
      draft.withdraw();
      return;
    }
    held.add(draft);
    if (!started) {
      started = true;
      start();
    } else if (held.size() == 1) {
      notifyAll();
    }
  }

  @Override
  public void run() {
    try {
      while (true) {
        awaitAny();
        sleep(TICK_MS);
        if (crowd.size() > 0 && !cache.isSaving()) {
          release(MAX_RELEASED, false);
        }
      }
    } catch (InterruptedException e) {
      interrupt();
    }
  }

  private synchronized void awaitAny() throws InterruptedException {
    while (held.isEmpty()) {
      wait();
    }
  }

  /** Publishes what is held, turn or no turn. */
  void flush() {
    release(crowd.isCacheAway() ? LAST_TRIES : MAX_HELD, true);
  }

  private void release(int most, boolean outOfTurn) {
    synchronized (releasing) {
      for (Draft draft : take(most, outOfTurn)) {
        draft.publishTo(cache);
      }
    }
  }

  private synchronized List<Draft> take(int most, boolean outOfTurn) {
    List<Draft> due = new ArrayList<>();
    long nowNs = System.nanoTime();
    int kept = 0;
    for (int i = 0; i < held.size(); i++) {
      Draft draft = held.get(i);
      if (!draft.isPending()) {
        withdrawn++;
      } else if (due.size() < most
          && (outOfTurn || crowd.isTurnOf(draft.lot, draft.wantedNs, nowNs))) {
        due.add(draft);
      } else {
        held.set(kept++, draft);
      }
    }
    held.subList(kept, held.size()).clear();
    return due;
  }

  synchronized void addStatistics(Map<String, Number> statistics) {
    statistics.put("publishes_held", held.size());
    statistics.put("publishes_withdrawn", withdrawn);
    statistics.put("crowd", crowd.size());
  }
}
