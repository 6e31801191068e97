package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/**
 * The concurrent marking of G1, or of ZGC's old generation. Whatever is read from a weak reference
 * while it lasts is kept by that collection, so a class loader that is looked at during each one is
 * never unloaded.
 */
public final class Marking {
  private static final long ACTIVE =
      VmFlags.isOn("UseG1GC")
          ? VmTables.constant("G1ThreadLocalData::satb_mark_queue_active_offset")
          : 0;

  private static final long PHASE =
      Zgc.IS_ON
          ? Raw.word(Libjvm.symbol(Unexported.Z_GENERATION_OLD)) + Unpublished.GENERATION_PHASE
          : 0;

  private Marking() {}

  public static boolean isUnderWay() {
    if (Zgc.IS_ON) {
      return Raw.UNSAFE.getIntVolatile(null, PHASE) == Unpublished.PHASE_OF_MARKING;
    }
    return ACTIVE != 0 && Raw.UNSAFE.getByteVolatile(null, VmThread.current() + ACTIVE) != 0;
  }
}
