package fleetwarm.hotspot.machine;

import fleetwarm.hotspot.machine.Symbols.Symbol;
import java.util.ArrayList;
import java.util.List;

/**
 * Redirects calls from one of the JVM's functions to another, in this process's private copy of the
 * page. Other threads may be running such a call, and could fetch a change of several bytes torn.
 * So only the top byte of its distance changes, and a jump to the replacement is put where that
 * leads: a multiple of 16 MB away from the callee.
 */
public final class Detours {
  private static final int CALL = 0xE8;
  private static final int JUMP = 0xE9;
  private static final int TRAMPOLINE_BYTES = 14;
  private static final int MAP = 9;
  private static final int PROTECT = 10;
  private static final int PRIVATE_ANONYMOUS_EXACT = 0x22 | 0x100000;
  private static final int ALL_ACCESS = Native.READ | Native.WRITE | Native.EXECUTE;
  private static final long STEP = 1 << 24;
  private static final long REACH = 120 * STEP;

  private record Trampoline(long callee, long replacement, long address) {}

  private final List<Trampoline> trampolines = new ArrayList<>();

  /** The function whose calls a hook of the JDK's description takes. */
  public static long callee(String hook) {
    return Libjvm.symbol(hook.substring(0, hook.indexOf(' ')));
  }

  /** Takes a hook of the JDK's description. */
  public void redirect(String hook, long replacement) {
    List<String> callers = new ArrayList<>();
    for (int end = hook.length(), at; (at = hook.lastIndexOf(' ', end - 1)) > 0; end = at) {
      callers.add(0, hook.substring(at + 1, end));
    }
    redirectIn(callee(hook), replacement, callers.toArray(new String[0]));
  }

  /** Redirects in all functions whose names start so. At least one must have such a call. */
  public void redirectIn(long callee, long replacement, String... callers) {
    long trampoline = trampoline(callee, replacement);
    int calls = 0;
    for (String prefix : callers) {
      for (Symbol caller : Symbols.startingWith(prefix)) {
        calls += redirect(caller, callee, trampoline);
      }
    }
    if (calls == 0) {
      throw new UnsupportedJvm("its " + callers[0] + " is not built as expected");
    }
  }

  /** Sets the access to the pages around some bytes. */
  public static void protect(long at, int bytes, int access) {
    long start = at & -Native.PAGE;
    if (Native.syscall(PROTECT, start, at + bytes - start, access, 0, 0, 0) < 0) {
      throw new UnsupportedJvm("the system refuses to let its memory be changed");
    }
  }

  /** Returns how many calls of {@code callee} there were. */
  private static synchronized int redirect(Symbol caller, long callee, long trampoline) {
    int found = 0;
    for (long next = caller.address() + 5; next <= caller.address() + caller.size(); next++) {
      int opcode = Raw.u1(next - 5);
      if ((opcode == CALL || opcode == JUMP) && next + Raw.i4(next - 4) == callee) {
        protect(next - 1, 1, ALL_ACCESS);
        Raw.UNSAFE.putByteVolatile(
            null, next - 1, (byte) (Math.toIntExact(trampoline - next) >> 24));
        protect(next - 1, 1, Native.READ | Native.EXECUTE);
        found++;
      }
    }
    return found;
  }

  private long trampoline(long callee, long replacement) {
    for (Trampoline known : trampolines) {
      if (known.callee == callee && known.replacement == replacement) {
        return known.address;
      }
    }
    long address = roomInStepWith(callee);
    Raw.UNSAFE.putLong(address, 0x25FF); // jmp [rip]
    Raw.UNSAFE.putLong(address + 6, replacement);
    trampolines.add(new Trampoline(callee, replacement, address));
    return address;
  }

  private static long roomInStepWith(long callee) {
    long inPage = callee & (Native.PAGE - 1);
    for (long distance = STEP; distance < REACH; distance += STEP) {
      for (long wanted : new long[] {callee - distance, callee + distance}) {
        long page = wanted - inPage;
        long bytes = inPage + TRAMPOLINE_BYTES;
        if (Native.syscall(MAP, page, bytes, ALL_ACCESS, PRIVATE_ANONYMOUS_EXACT, -1, 0) == page) {
          return wanted;
        }
      }
    }
    throw new UnsupportedJvm("there is no free memory near its libjvm.so");
  }
}
