package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/** The VM's record of the calling thread, which must not be a virtual one. */
public final class VmThread {
  private static final long RECORD = Raw.UNSAFE.objectFieldOffset(Thread.class, "eetop");

  private VmThread() {}

  /** Tells whether {@link #hideFromAgents} works in this JVM. It needs no symbol table. */
  public static boolean canHide() {
    return VmTables.sizeOf("JavaThread") == Unpublished.THREAD_BYTES
        && VmTables.offset("JavaThread::_terminated") == Unpublished.THREAD_TERMINATED;
  }

  /** From now on the VM tells no agent what this thread does, and so calls no transformer on it. */
  public static void hideFromAgents() {
    Raw.UNSAFE.putByte(current() + Unpublished.THREAD_HIDES_EVENTS, (byte) 1);
  }

  static long current() {
    return Raw.UNSAFE.getLong(Thread.currentThread(), RECORD);
  }
}
