package fleetwarm.node.serve;

import java.util.HashMap;
import java.util.Map;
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

  Permits(Spool spool) {
    this.spool = spool;
  }

  /** A press that is alone always gets one, since its pack may be far smaller than its build. */
  synchronized boolean take(Press press, LongSupplier unwritten) {
    long claimed = unwrittenBytes.values().stream().mapToLong(LongSupplier::getAsLong).sum();
    boolean fits = claimed + unwritten.getAsLong() <= spool.roomBytes();
    if (!unwrittenBytes.isEmpty() && (unwrittenBytes.size() == MOST || !fits)) {
      return false;
    }
    unwrittenBytes.put(press, unwritten);
    return true;
  }

  synchronized void giveBack(Press press) {
    unwrittenBytes.remove(press);
  }

  /** Half are kept for packs that somebody is waiting for. */
  synchronized boolean areSpare() {
    return unwrittenBytes.size() < MOST / 2;
  }
}
