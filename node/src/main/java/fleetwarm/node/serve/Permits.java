package fleetwarm.node.serve;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Which large packs may be in the press. Each holds its plan in memory meanwhile, and claims the
 * room that it has yet to write: packs that fit one at a time could else all stop half built. Any
 * thread may call.
 */
final class Permits {
  private static final int MOST = 4;

  private final Spool spool;
  private final Map<Press, LongSupplier> unwrittenBytes = new HashMap<>();
  private final Set<Press> refused = new LinkedHashSet<>();

  Permits(Spool spool) {
    this.spool = spool;
  }

  /** A press that is alone always gets one, since its pack may be far smaller than its build. */
  synchronized boolean take(Press press, LongSupplier unwritten) {
    long claimed = unwrittenBytes.values().stream().mapToLong(LongSupplier::getAsLong).sum();
    boolean fits = claimed + unwritten.getAsLong() <= spool.roomBytes();
    if (!unwrittenBytes.isEmpty() && (unwrittenBytes.size() == MOST || !fits)) {
      refused.add(press);
      return false;
    }
    refused.remove(press);
    unwrittenBytes.put(press, unwritten);
    return true;
  }

  /** Has those that were refused ask again at once. */
  void giveBack(Press press) {
    List<Press> next;
    synchronized (this) {
      refused.remove(press);
      if (unwrittenBytes.remove(press) == null) {
        return;
      }
      next = List.copyOf(refused);
      refused.clear();
    }
    next.forEach(Press::wake);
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
