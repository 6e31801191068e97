package fleetwarm.hotspot.secrets;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All values that one place may ever hold: an instruction's result, a field, an array's elements.
 */
class Cell {
  Value value = Value.PUBLIC;

  /** The steps that must be taken again when the value grows. */
  private @Nullable List<Step> readers;

  final void addReader(Step step) {
    if (readers == null) {
      readers = new ArrayList<>(2);
    }
    if (readers.isEmpty() || readers.getLast() != step) {
      readers.add(step);
    }
  }

  final List<Step> takeReaders() {
    List<Step> taken = readers;
    readers = null;
    return taken == null ? List.of() : taken;
  }
}
