package fleetwarm.hotspot.machine;

import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Symbols.Symbol;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the calls that a hook of the JDK's description means, wherever this build's C++ compiler
 * has put them. It throws unless it can account for each caller, so no hook is heard only in part.
 */
public final class CallSites {
  private static final int CALL = 0xE8;
  private static final int JUMP = 0xE9;
  private static final int FAR_BRANCH = 0x800F;
  private static final int CALL_BYTES = 5;
  private static final long NEXT = next();

  private final long callee;
  private final boolean withRedirected;
  private final List<Long> ends = new ArrayList<>();

  private CallSites(long callee, boolean withRedirected) {
    this.callee = callee;
    this.withRedirected = withRedirected;
  }

  /** Throws unless the hook can be set, or has been. It changes nothing. */
  public static void check(String hook) {
    new CallSites(Detours.callee(hook), true).addAll(hook);
  }

  /** The address behind each call. */
  static List<Long> of(String hook) {
    CallSites sites = new CallSites(Detours.callee(hook), false);
    sites.addAll(hook);
    return sites.ends;
  }

  /** Whether a function calls another, or did before a detour. */
  public static boolean calls(Symbol function, long callee) {
    return new CallSites(callee, true).add(function);
  }

  private void addAll(String hook) {
    List<Symbol> inner = new ArrayList<>();
    for (int at = hook.indexOf(' '), end; at >= 0; at = end) {
      end = hook.indexOf(' ', at + 1);
      boolean isHost = hook.charAt(at + 1) == '<';
      String name = hook.substring(at + (isHost ? 2 : 1), end < 0 ? hook.length() : end);
      if (!isHost) {
        inner.clear();
      }
      List<Symbol> functions = Symbols.startingWith(name);
      // A function that is gone has been inlined, and its host must then have its calls.
      boolean isAccountedFor = functions.isEmpty() && hook.startsWith(" <", end);
      for (Symbol function : functions) {
        isAccountedFor |= callsAny(function, inner) || add(function);
      }
      if (!isAccountedFor) {
        throw new UnsupportedJvm("its " + name + " is not built as expected");
      }
      inner.addAll(functions);
    }
  }

  private static boolean callsAny(Symbol function, List<Symbol> callees) {
    for (Symbol callee : callees) {
      // A part that the compiler has split off does not stand for the whole.
      if (callee.name().indexOf('.') < 0 && calls(function, callee.address())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the function has any. */
  private boolean add(Symbol function) {
    boolean found = false;
    long last = function.address() + function.size();
    long end = function.address() + CALL_BYTES - 1;
    while ((end = Native.call(NEXT, end, last, callee)) != 0) {
      if (isBranch(end) && (withRedirected || end + Raw.i4(end - Integer.BYTES) == callee)) {
        ends.add(end);
        found = true;
      }
    }
    return found;
  }

  private static boolean isBranch(long end) {
    int opcode = Raw.u1(end - CALL_BYTES);
    return opcode == CALL
        || opcode == JUMP
        || (Raw.u2(end - CALL_BYTES - 1) & 0xF0FF) == FAR_BRANCH;
  }

  /**
   * {@code (after, last, callee)}: the next address before which stands the distance from there to
   * the callee, but for its top byte; or 0. A cold interpreter would take milliseconds for this.
   */
  private static long next() {
    Procedure p = new Procedure();
    Word end = p.argument(0);
    Label none = p.label();
    Label loop = p.here();
    p.jumpIf(end, Test.NOT_BELOW, p.argument(1), none);
    p.set(end, p.add(end, 1));
    Word target = p.add(end, p.load(end, -Integer.BYTES, Integer.BYTES));
    p.jumpUnlessZero(p.and(p.subtract(target, p.argument(2)), Detours.STEP - 1), loop);
    p.give(end);
    p.mark(none);
    p.give(Word.ZERO);
    return p.finish();
  }
}
