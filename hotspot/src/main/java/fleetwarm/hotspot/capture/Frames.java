package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.claims.DoubledStacks;
import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a recursion that the interpreter serves within the stack. A frame of C2's has room for all
 * that it has inlined, and any call may be part of a recursion. So at each call it is held against
 * the interpreter's frames for the methods that are under way there. One that is larger needs
 * {@link DoubledStacks}. Code that calls nothing is on a stack only once.
 */
final class Frames {
  /** What each of the interpreter's frames has beside its locals, operands and monitors. */
  private static final int FIXED_WORDS = Unpublished.INTERPRETER_FRAME_WORDS;

  private Frames() {}

  /**
   * The calls are given by where they return to. The blob's header must still be C2's. Tells
   * whether the frame is large.
   */
  static boolean claimRoom(
      Compilation compilation, Blob blob, BitSet returns, Naming naming, Cuts cuts) throws Refusal {
    Scopes scopes = new Scopes(compilation);
    int least = Integer.MAX_VALUE;
    for (int row = 0; row < scopes.rows(); row++) {
      int place = scopes.placeOf(row);
      if (place >= 0 && returns.get(place)) {
        least = Math.min(least, interpretedWords(scopes.underWayAt(row)));
      }
    }
    int words = blob.i4(Header.FRAME_WORDS);
    if (words > 2L * least) {
      VmMethod cut = largestAtDeepestCall(scopes);
      if (cut != null) {
        cuts.add(compilation.method(), cut);
      }
      throw new Refusal(
          Reason.RECURSION,
          "its frame has " + words + " words at a call where the interpreter needs " + least,
          cut != null);
    }
    if (words > least) {
      naming.claim(new DoubledStacks());
    }
    return words > least;
  }

  /**
   * A frame holds what is alive at its deepest call. So one of the methods that are inlined there
   * is called in the next try: the largest, as a call costs that one least.
   */
  private static @Nullable VmMethod largestAtDeepestCall(Scopes scopes) {
    VmMethod cut = null;
    int deepest = 0;
    for (int row = 0; row < scopes.rows(); row++) {
      List<VmMethod> methods = scopes.underWayAt(row);
      VmMethod largest = largestInlined(methods);
      if (largest != null && interpretedWords(methods) > deepest) {
        deepest = interpretedWords(methods);
        cut = largest;
      }
    }
    return cut;
  }

  private static @Nullable VmMethod largestInlined(List<VmMethod> underWay) {
    VmMethod largest = null;
    for (int i = 0; i < underWay.size() - 1; i++) {
      VmMethod method = underWay.get(i);
      if (!method.hasFlags(VmMethod.FORCE_INLINE)
          && (largest == null || method.codeSize() > largest.codeSize())) {
        largest = method;
      }
    }
    return largest;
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
