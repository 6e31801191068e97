package fleetwarm.hotspot.machine;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Procedure.Word;
import java.util.ArrayList;
import java.util.List;

/**
 * Redirects calls from one of the JVM's functions to another, in this process's private copy of the
 * page. Other threads may be running such a call, and could fetch a change of several bytes torn.
 * So only the top byte of its distance changes, and a jump to the replacement is put where that
 * leads: a multiple of 16 MB away from the callee.
 */
public final class Detours {
  private static final int TRAMPOLINE_BYTES = 14;
  private static final int PROTECT = 10;
  private static final int ALL_ACCESS = Native.READ | Native.WRITE | Native.EXECUTE;
  static final long STEP = 1 << 24;
  static final long REACH = 120 * STEP;
  private static final long FOR_EACH_LIBRARY = Native.function("dl_iterate_phdr");

  /** Counts the series that are under way. */
  private static final long SERIES = Raw.allocate(Integer.BYTES);

  private static final long OVERWRITE = new InThisProcess().write().finish();

  private record Trampoline(long callee, long replacement, long address) {}

  private final List<Trampoline> trampolines = new ArrayList<>();

  /** The function whose calls a hook of the JDK's description takes. */
  public static long callee(String hook) {
    if (hook.isEmpty()) {
      throw new UnsupportedJvm("this JDK has no place for a hook");
    }
    return Libjvm.symbol(hook.substring(0, hook.indexOf(' ')));
  }

  /**
   * Leaves the JVM's code writable from the next change until {@link #endSeries}. To open and close
   * its thousands of pages takes half a millisecond each time.
   */
  public static void beginSeries() {
    Raw.UNSAFE.getAndAddInt(null, SERIES, 1);
  }

  public static void endSeries() {
    Raw.UNSAFE.getAndAddInt(null, SERIES, -1);
    overwrite(Libjvm.symbol(Unexported.MUTEX_LOCK), 0, 0);
  }

  /** Redirects all calls of such a hook, or throws and leaves them all. */
  public void redirect(String hook, long replacement) {
    synchronized (Detours.class) {
      List<Long> ends = CallSites.of(hook);
      long trampoline = trampoline(callee(hook), replacement);
      for (long end : ends) {
        overwrite(end - 1, Math.toIntExact(trampoline - end) >> 24, 1);
      }
    }
  }

  /** Has those calls do nothing. */
  public void leaveOut(String hook) {
    Procedure nothing = new Procedure();
    nothing.give(Procedure.Word.ZERO);
    redirect(hook, nothing.finish());
  }

  /**
   * Puts a replacement in the place of a virtual function, which no compiler can have inlined
   * unchecked.
   */
  public static void override(String table, String function, long replacement) {
    override(Libjvm.kind(table) + slotOf(table, function), replacement);
  }

  /** The same by the address of its slot. */
  public static void override(long slot, long replacement) {
    overwrite(slot, replacement, Long.BYTES);
  }

  /** The offset at which a table has a virtual function, from where objects point into it. */
  public static long slotOf(String table, String function) {
    Symbols.Symbol slots = Symbols.find(table);
    long original = Libjvm.symbol(function);
    for (long at = slots.address(); at < slots.address() + slots.size(); at += Long.BYTES) {
      if (Raw.word(at) == original) {
        return at - Libjvm.kind(table);
      }
    }
    throw new UnsupportedJvm("its " + table + " is not built as expected");
  }

  /** The address of the slot in which the running collector has its own form of G1's function. */
  public static long slotOfHeap(String ofG1) {
    long table = Raw.word(Raw.word(Libjvm.symbol(Unexported.UNIVERSE_COLLECTED_HEAP)));
    return table + slotOf(Unexported.G1_COLLECTED_HEAP_VTABLE, ofG1);
  }

  /**
   * Sets the access to the pages around some bytes, which may leave them a mapping of their own.
   */
  public static void protect(long at, int bytes, int access) {
    long start = at & -Native.PAGE;
    if (Native.syscall(PROTECT, start, at + bytes - start, access, 0, 0, 0) < 0) {
      throw refusal();
    }
  }

  private static void overwrite(long address, long value, int width) {
    long request = Raw.allocate(Segments.BYTES);
    Raw.UNSAFE.putLong(request + Segments.ADDRESS, address);
    Raw.UNSAFE.putLong(request + Segments.VALUE, value);
    Raw.UNSAFE.putLong(request + Segments.WIDTH, width);
    int outcome = (int) Native.call(FOR_EACH_LIBRARY, OVERWRITE, request, 0);
    Raw.UNSAFE.freeMemory(request);
    if (outcome != Segments.WRITTEN) {
      throw refusal();
    }
  }

  private static UnsupportedJvm refusal() {
    return new UnsupportedJvm("the system refuses to let its memory be changed", Native.ALLOW_CODE);
  }

  private static final class InThisProcess extends Segments {
    @Override
    protected Word call(Procedure p, String function, Word... values) {
      return p.call(Native.function(function), values);
    }

    @Override
    protected Word keepsCodeOpen(Procedure p) {
      return p.load(Word.of(SERIES), 0, Integer.BYTES);
    }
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
        if (Native.mapIfFree(page, bytes, ALL_ACCESS)) {
          return wanted;
        }
      }
    }
    throw new UnsupportedJvm("there is no free memory near its libjvm.so");
  }
}
