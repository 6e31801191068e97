package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.BitSet;
import java.util.List;

/**
 * Refuses code whose frame, at any call, is larger than the interpreter's frames for the methods
 * that are under way there. A frame of C2's has room for all that it has inlined, and any call may
 * be part of a recursion. Code that calls nothing is on a stack only once.
 */
final class Frames {
  /** What each of the interpreter's frames has beside its locals, operands and monitors. */
  private static final int FIXED_WORDS = 11;

  private Frames() {}

  /** The calls are given by where they return to. The blob's header must still be C2's. */
  static void requireSmall(Compilation compilation, Blob blob, BitSet returns) throws Refusal {
    Scopes scopes = new Scopes(compilation);
    for (int row = 0; row < scopes.rows(); row++) {
      int place = scopes.placeOf(row);
      if (place >= 0
          && returns.get(place)
          && blob.i4(Header.FRAME_WORDS) > interpretedWords(scopes.underWayAt(row))) {
        throw new Refusal(
            Reason.RECURSION, "a recursion through it would take more stack than the interpreter");
      }
    }
  }

  /** The least that the interpreter takes for these methods. */
  private static int interpretedWords(List<VmMethod> methods) {
    int words = 0;
    for (VmMethod method : methods) {
      words += FIXED_WORDS + method.locals();
    }
    return words;
  }
}
