package fleetwarm.app.tiering;

import fleetwarm.runtime.HeapLimit;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.FrameState;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.sharing.Slot;
import java.util.List;

/**
 * Counts the host's heap that installed code takes. Code may pass its share while the guest does
 * not need the room, and then gives way, as how much there is depends on the cache.
 */
final class CodeSpace {
  private static final int CODE_BYTES = 512;
  private static final int SYMBOL_BYTES = 192;
  private static final int STATE_BYTES = 56;

  private final long share = HeapLimit.codeBytes();
  private long bytes;

  /** An estimate. */
  static long bytesOf(Code code) {
    long sum = CODE_BYTES + (long) SYMBOL_BYTES * code.symbols().length;
    for (FrameState state : code.states()) {
      sum += STATE_BYTES + (long) Integer.BYTES * state.values().length;
    }
    return sum + (long) Long.BYTES * (code.words().length + code.constants().length);
  }

  void add(long change) {
    bytes += change;
  }

  boolean isPastItsShare() {
    return bytes > share;
  }

  /** Discards the code that has run least. It sorts nothing, as the heap is full. */
  void shrink(List<Unit> units) {
    for (long runs = 1; isPastItsShare() && runs <= 1L << Integer.SIZE; runs *= 2) {
      for (int i = 0; i < units.size() && isPastItsShare(); i++) {
        LinkedCode code = units.get(i).linked();
        if (code != null && Integer.toUnsignedLong(code.entries) < runs) {
          units.get(i).slot.lose(Slot.Loss.FOR_GOOD);
        }
      }
    }
  }
}
