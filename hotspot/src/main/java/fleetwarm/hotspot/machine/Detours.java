package fleetwarm.hotspot.machine;

import fleetwarm.hotspot.machine.Symbols.Symbol;

/**
 * Redirects calls from one of the JVM's functions to another. Only the four bytes of each call's
 * distance change, in this process's private copy of the page, so no instruction has to be moved.
 */
public final class Detours {
  private static final int CALL = 0xE8;
  private static final int JUMP = 0xE9;
  private static final int TRAMPOLINE = 16;
  private static final int MAP = 9;
  private static final int PROTECT = 10;
  private static final int PRIVATE_ANONYMOUS_EXACT = 0x22 | 0x100000;
  private static final long STEP = 16 << 20;

  private final long page = pageNearLibjvm();
  private int used;

  /** Redirects in all functions whose names start so. At least one must have such a call. */
  public void redirectIn(long callee, long replacement, String... callers) {
    int calls = 0;
    for (String prefix : callers) {
      for (Symbol caller : Symbols.startingWith(prefix)) {
        calls += redirect(caller, callee, replacement);
      }
    }
    if (calls == 0) {
      throw new UnsupportedJvm("its " + callers[0] + " is not built as expected");
    }
  }

  /** Has each call of {@code callee} in {@code caller} go to other code, and returns how many. */
  public int redirect(Symbol caller, long callee, long replacement) {
    long trampoline = page + (long) TRAMPOLINE * used++;
    Raw.UNSAFE.putLong(trampoline, 0x25FF); // jmp [rip]
    Raw.UNSAFE.putLong(trampoline + 6, replacement);
    int found = 0;
    for (long next = caller.address() + 5; next <= caller.address() + caller.size(); next++) {
      int opcode = Raw.u1(next - 5);
      if ((opcode == CALL || opcode == JUMP) && next + Raw.i4(next - 4) == callee) {
        patch(next - 4, Math.toIntExact(trampoline - next));
        found++;
      }
    }
    return found;
  }

  /** A locked store, so that a thread which runs the call meanwhile gets all or none of it. */
  private static void patch(long at, int distance) {
    protect(at, Integer.BYTES, Native.READ | Native.WRITE | Native.EXECUTE);
    Raw.UNSAFE.getAndSetInt(null, at, distance);
    protect(at, Integer.BYTES, Native.READ | Native.EXECUTE);
  }

  /** Sets the access to the pages around some bytes. */
  public static void protect(long at, int bytes, int access) {
    long start = at & -Native.PAGE;
    if (Native.syscall(PROTECT, start, at + bytes - start, access, 0, 0, 0) < 0) {
      throw new UnsupportedJvm("the system refuses to let its memory be changed");
    }
  }

  private static long pageNearLibjvm() {
    for (long distance = STEP; distance < 1 << 30; distance += STEP) {
      for (long wanted : new long[] {Libjvm.BASE - distance, Libjvm.BASE + distance}) {
        int access = Native.READ | Native.WRITE | Native.EXECUTE;
        if (Native.syscall(MAP, wanted, Native.PAGE, access, PRIVATE_ANONYMOUS_EXACT, -1, 0)
            == wanted) {
          return wanted;
        }
      }
    }
    throw new UnsupportedJvm("there is no free memory near its libjvm.so");
  }
}
