package fleetwarm.hotspot.memory;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmProcedure;

/** Asks for a collection where the agent would leave the heap larger than plain java's. */
public final class HeapSizing {
  private static final String CAUSE = "CodeCache GC Threshold";
  private static final int MOST_CAUSES = 32;

  /** A larger heap takes long to collect, and our garbage counts for little in it. */
  private static final long SMALL_HEAP_BYTES = 256 << 20;

  /** The service waits for our collections for one part in so many. */
  private static final int SHARE = 100;

  private final boolean isSerial = VmFlags.isOn("UseSerialGC");
  private long size = Runtime.getRuntime().totalMemory();
  private long dueNs = System.nanoTime();

  /**
   * Has G1 start to mark, unless the heap is as small as it may be. It gives heap back only then.
   * Under plain {@code java} the compilers' profiles and code make it mark after the boot, but a
   * warm instance has few of either. See journal/resident-memory.md.
   */
  public static void reconsider() {
    if (VmFlags.isOn("UseG1GC")
        && Runtime.getRuntime().totalMemory() > VmFlags.get("MinHeapSize")) {
      askAsTheCodeCache();
    }
  }

  /**
   * Whether the serial collector has enlarged a small heap since the last call. That of JDK 25 does
   * so up to the limit before it looks for old garbage. See journal/a-seeders-memory.md.
   */
  public boolean hasGrown(long nowNs) {
    if (!isSerial || nowNs - dueNs < 0) {
      return false;
    }
    long before = size;
    size = Runtime.getRuntime().totalMemory();
    return size > before && size <= SMALL_HEAP_BYTES;
  }

  public void collect() {
    long startNs = System.nanoTime();
    askAsTheCodeCache();
    size = Runtime.getRuntime().totalMemory();
    dueNs = startNs + SHARE * (System.nanoTime() - startNs);
  }

  private static void askAsTheCodeCache() {
    VmProcedure vm = new VmProcedure();
    vm.code.call(
        Raw.word(Detours.slotOfHeap(Unexported.G1_COLLECTED_HEAP_COLLECT)),
        Word.of(Raw.word(Libjvm.symbol(Unexported.UNIVERSE_COLLECTED_HEAP))),
        Word.of(cause()));
    Native.run(vm.finish(), null, null, 0, 0);
  }

  private static int cause() {
    long toText = Libjvm.symbol(Unexported.GC_CAUSE_TO_STRING);
    for (int cause = 0; cause < MOST_CAUSES; cause++) {
      if (Raw.text(Native.call(toText, cause, 0, 0)).equals(CAUSE)) {
        return cause;
      }
    }
    throw new UnsupportedJvm("its collector has other causes");
  }
}
