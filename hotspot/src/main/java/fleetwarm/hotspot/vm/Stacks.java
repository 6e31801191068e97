package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.VmTables;

/** Tells whether the service's threads have room for larger frames than the interpreter's. */
public final class Stacks {
  /** G1 keeps a parked virtual thread's frames in half a region at most, which nothing doubles. */
  public static final boolean LIMITS_VIRTUAL_THREADS = VmFlags.isOn("UseG1GC");

  private static final int IN_USE = VmTables.constant("InstanceKlass::being_initialized");

  /** The VM loads it at its start, and the first virtual thread initializes it. */
  public static final Class<?> VIRTUAL_THREAD = Jdk.type("java.lang.VirtualThread");

  private Stacks() {}

  /** Whether all threads so far have had twice plain {@code java}'s room. */
  public static boolean areDoubled() {
    return Native.callOwn("has_wide_stacks") != 0
        && !(LIMITS_VIRTUAL_THREADS && VmClass.stateOf(VIRTUAL_THREAD) >= IN_USE);
  }
}
