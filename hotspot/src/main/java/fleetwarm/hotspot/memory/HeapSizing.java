package fleetwarm.hotspot.memory;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * G1 gives heap back only after it has marked. Under plain {@code java} the compilers' profiles and
 * code make it mark after the boot. A warm instance has few of either, and could keep its whole
 * initial heap for good. See journal/resident-memory.md.
 */
public final class HeapSizing {
  private static final String CAUSE = "CodeCache GC Threshold";
  private static final int MOST_CAUSES = 32;

  private HeapSizing() {}

  /** Has G1 start to mark, as the code cache would, unless the heap is as small as it may be. */
  public static void reconsider() {
    if (VmFlags.isOn("UseG1GC")
        && Runtime.getRuntime().totalMemory() > VmFlags.get("MinHeapSize")) {
      VmProcedure vm = new VmProcedure();
      vm.code.call(
          Libjvm.symbol(Unexported.G1_COLLECTED_HEAP_COLLECT),
          Word.of(Raw.word(Libjvm.symbol(Unexported.UNIVERSE_COLLECTED_HEAP))),
          Word.of(cause()));
      Native.run(vm.finish(), null, null, 0, 0);
    }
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
