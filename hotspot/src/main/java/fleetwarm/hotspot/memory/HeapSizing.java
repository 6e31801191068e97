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
import java.util.List;

/** Steps in where the agent would leave the heap larger than plain java's. */
public final class HeapSizing {
  private static final String CAUSE = "CodeCache GC Threshold";
  private static final int MOST_CAUSES = 32;

  /** A larger heap takes long to collect, and our garbage counts for little in it. */
  private static final long SMALL_HEAP_BYTES = 256 << 20;

  /** To collect a larger one would stop the service for seconds. */
  private static final long LARGEST_CLEARED_BYTES = 1 << 30;

  /** The service waits for our collections for one part in so many. */
  private static final int SHARE = 100;

  /** The percentage of the unused heap by which G1 grows for speed, and up to twice that. */
  private static final Lowered STEP = new Lowered("G1ExpandByPercentOfAvailable");

  /**
   * G1 adds a region even with a step of 0, while its pauses take over one part in this and one.
   */
  private static final Lowered PAUSES = new Lowered("GCTimeRatio");

  private static final int LONG_PAUSES = 3;

  /** For what the service has yet to take outside its heap. */
  private static final long SPARED_BYTES = 96 << 20;

  /** The least that G1 leaves free in a heap that is squeezed. The most is twice that. */
  private static final int FREE_PERCENT = 5;

  private List<Lowered> freeShares = List.of();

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
   * Keeps G1's next step for speed within half of that room. A warm instance allocates faster than
   * a cold one, and a seeder allocates more, so G1 grows where it would not under plain {@code
   * java}. The heap still grows as far as its objects need.
   */
  public static void fitInto(long room) {
    Runtime runtime = Runtime.getRuntime();
    long percentBytes = Math.max(1, (runtime.maxMemory() - runtime.totalMemory()) / 100);
    long step = (room - SPARED_BYTES) / 4 / percentBytes;
    STEP.lowerTo(step);
    PAUSES.lowerTo(step <= 0 ? LONG_PAUSES : Long.MAX_VALUE);
  }

  /** For a role that looks at the room no more. It allocates nothing, as the heap may be full. */
  public static void letGo() {
    fitInto(Long.MAX_VALUE);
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

  /** For a seeder that stops, so that the service's objects take the pages of its old garbage. */
  public void clearAway() {
    if (isSerial && Runtime.getRuntime().totalMemory() <= LARGEST_CLEARED_BYTES) {
      collect();
    } else {
      squeeze(/* isShort= */ true);
      reconsider();
    }
  }

  /**
   * While room is short, has G1 give back nearly all its free heap when it marks. It would keep up
   * to 70%, and so all that the seeding has added.
   */
  public void squeeze(boolean isShort) {
    if (freeShares.isEmpty() && !VmFlags.isGiven("MinHeapFreeRatio")) {
      freeShares = List.of(new Lowered("MinHeapFreeRatio"), new Lowered("MaxHeapFreeRatio"));
    }
    for (int i = 0; i < freeShares.size(); i++) {
      freeShares.get(i).lowerTo(isShort ? FREE_PERCENT * (i + 1L) : Long.MAX_VALUE);
    }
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

  /** A small number among G1's flags, which is left alone if the user has given it. */
  private static final class Lowered {
    private final long address;
    private final long usual;

    Lowered(String flag) {
      address = VmFlags.isOn("UseG1GC") && !VmFlags.isGiven(flag) ? VmFlags.addressOf(flag) : 0;
      usual = VmFlags.get(flag);
    }

    void lowerTo(long most) {
      if (address != 0) {
        Raw.UNSAFE.putIntVolatile(null, address, (int) Math.clamp(most, 0, usual));
      }
    }
  }
}
