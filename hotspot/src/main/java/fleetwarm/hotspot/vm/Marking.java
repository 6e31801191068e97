package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/**
 * G1's concurrent marking. Whatever is read from a weak reference while it lasts is kept by that
 * collection, so a class loader that is looked at during each one is never unloaded.
 */
public final class Marking {
  private static final long ACTIVE =
      VmFlags.isOn("UseG1GC")
          ? VmTables.constant("G1ThreadLocalData::satb_mark_queue_active_offset")
          : 0;

  private Marking() {}

  public static boolean isUnderWay() {
    return ACTIVE != 0 && Raw.UNSAFE.getByteVolatile(null, VmThread.current() + ACTIVE) != 0;
  }
}
