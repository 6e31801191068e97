package fleetwarm.node.serve;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/**
 * The order in which packs get the press threads. Those that have been begun take turns with those
 * that have not, so thousands of new ones hold up a large one by half at most. Of the new ones the
 * newest goes first: the start that waits for it has yet to ask another node, which would build it
 * too. Any thread may call it.
 */
final class Presses {
  private final Deque<Runnable> firstSlices = new ArrayDeque<>();
  private final Deque<Runnable> laterSlices = new ArrayDeque<>();
  private boolean wasFirstSlice;

  void begin(Runnable slice, Executor threads) {
    synchronized (this) {
      firstSlices.addFirst(slice);
    }
    threads.execute(() -> next().run());
  }

  void goOn(Runnable slice, Executor threads) {
    synchronized (this) {
      laterSlices.addLast(slice);
    }
    threads.execute(() -> next().run());
  }

  /** Whether some pack has yet to be begun. */
  synchronized boolean areAwaited() {
    return !firstSlices.isEmpty();
  }

  private synchronized Runnable next() {
    wasFirstSlice = laterSlices.isEmpty() || (!wasFirstSlice && !firstSlices.isEmpty());
    return (wasFirstSlice ? firstSlices : laterSlices).remove();
  }
}
