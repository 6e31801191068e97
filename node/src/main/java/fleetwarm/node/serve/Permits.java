package fleetwarm.node.serve;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Which large packs may be built at once. Each holds its plan in memory meanwhile, and claims the
 * room that it has yet to write: packs that fit one at a time could else all stop half built. Any
 * thread may call.
 */
final class Permits {
  private static final int MOST = 4;

  private final Spool spool;
  private final Map<Runnable, LongSupplier> unwrittenBytes = new HashMap<>();
  private final Set<Runnable> refused = new LinkedHashSet<>();

  Permits(Spool spool) {
    this.spool = spool;
  }

  /**
   * A holder that is alone always gets one, since its pack may be far smaller than its build. One
   * that is refused is run when it should ask again.
   */
  synchronized boolean take(Runnable holder, LongSupplier unwritten) {
    long claimed = unwrittenBytes.values().stream().mapToLong(LongSupplier::getAsLong).sum();
    boolean fits = claimed + unwritten.getAsLong() <= spool.roomBytes();
    if (!unwrittenBytes.isEmpty() && (unwrittenBytes.size() == MOST || !fits)) {
      refused.add(holder);
      return false;
    }
    refused.remove(holder);
    unwrittenBytes.put(holder, unwritten);
    return true;
  }

  /** Has those that were refused ask again at once. */
  void giveBack(Runnable holder) {
    List<Runnable> next;
    synchronized (this) {
      refused.remove(holder);
      if (unwrittenBytes.remove(holder) == null) {
        return;
      }
      next = List.copyOf(refused);
      refused.clear();
    }
    next.forEach(Runnable::run);
  }

  /** Whether packs are waiting for cores, and not just for room. */
  synchronized boolean areShort() {
    return areAwaited() && unwrittenBytes.size() == MOST;
  }

  synchronized boolean areAwaited() {
    return !refused.isEmpty();
  }

  /** Packs that nobody is waiting for take one core at most. */
  synchronized boolean areSpare() {
    return unwrittenBytes.isEmpty();
  }
}
