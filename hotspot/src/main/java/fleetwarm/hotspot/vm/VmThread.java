package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;

/** The VM's record of the calling thread, which must not be a virtual one. */
public final class VmThread implements Runnable {
  private static final long RECORD = Raw.UNSAFE.objectFieldOffset(Thread.class, "eetop");

  private VmThread() {}

  /**
   * Once a thread has run this, the VM tells no agent what it does, and so calls no transformer on
   * it. There one could wait for a lock of main's while main waits for the class, or meet a class
   * that it needs itself, which the VM then fails for good. It needs no symbol table.
   */
  public static Runnable hiding() {
    if (VmTables.sizeOf("JavaThread") != Unpublished.THREAD_BYTES
        || VmTables.offset("JavaThread::_terminated") != Unpublished.THREAD_TERMINATED) {
      throw new UnsupportedJvm("its threads have another layout");
    }
    return new VmThread();
  }

  @Override
  public void run() {
    Raw.UNSAFE.putByte(current() + Unpublished.THREAD_HIDES_EVENTS, (byte) 1);
  }

  static long current() {
    return Raw.UNSAFE.getLong(Thread.currentThread(), RECORD);
  }
}
