package fleetwarm.node.serve;

import fleetwarm.protocol.SegmentWriter;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the writers of the chains that were extended last, within a budget. A writer knows which
 * claims its chain holds, so losing one only means sending some again. Any thread may call.
 */
final class Tables {
  private record Kept(SegmentWriter writer, long bytes) {}

  private final Budgets budgets;
  private final Map<ChainWriter, Kept> oldestFirst = new LinkedHashMap<>();
  private final Map<ChainWriter, Kept> lent = new HashMap<>();
  private long bytes;

  Tables(Budgets budgets) {
    this.budgets = budgets;
  }

  /** Until it is back it counts but cannot be dropped, as that would free nothing. */
  synchronized @Nullable SegmentWriter lend(ChainWriter owner) {
    Kept kept = oldestFirst.remove(owner);
    if (kept == null) {
      return null;
    }
    lent.put(owner, kept);
    return kept.writer();
  }

  /** The writer must have been flushed. */
  synchronized void keep(ChainWriter owner, SegmentWriter writer) {
    forget(owner);
    if (writer.heapBytes() < budgets.tableBytes()) {
      oldestFirst.put(owner, new Kept(writer, writer.heapBytes()));
      bytes += writer.heapBytes();
    }
    for (Iterator<Kept> old = oldestFirst.values().iterator(); bytes > budgets.allTablesBytes(); ) {
      bytes -= old.next().bytes();
      old.remove();
    }
  }

  synchronized void forget(ChainWriter owner) {
    Kept kept = lent.containsKey(owner) ? lent.remove(owner) : oldestFirst.remove(owner);
    bytes -= kept == null ? 0 : kept.bytes();
  }

  synchronized long bytes() {
    return bytes;
  }
}
