package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import java.util.function.IntUnaryOperator;

/** The VM's record of a thread. */
public final class VmThread implements IntUnaryOperator {
  private static final long RECORD = Raw.UNSAFE.objectFieldOffset(Thread.class, "eetop");

  private VmThread() {}

  /**
   * Given 1, it has the VM tell no agent what the calling thread does, so that no transformer runs
   * on it. Given 0, it ends that. It returns what held before, and needs no symbol table.
   */
  public static IntUnaryOperator hiding() {
    if (VmTables.sizeOf("JavaThread") != Unpublished.THREAD_BYTES
        || VmTables.offset("JavaThread::_terminated") != Unpublished.THREAD_TERMINATED) {
      throw new UnsupportedJvm("its threads have another layout");
    }
    VmThread hiding = new VmThread();
    // Our class loader calls it, so it must have resolved all its classes by then.
    hiding.applyAsInt(hiding.applyAsInt(1));
    return hiding;
  }

  @Override
  public int applyAsInt(int hidden) {
    long record = current();
    if (record == 0) {
      return 0;
    }
    int before = Raw.u1(record + Unpublished.THREAD_HIDES_EVENTS);
    Raw.UNSAFE.putByte(record + Unpublished.THREAD_HIDES_EVENTS, (byte) hidden);
    return before;
  }

  /** The address of what {@code LockSupport.park} waits on, which ends with the thread. */
  public static long parker() {
    return current() + Unpublished.THREAD_PARKER;
  }

  /** 0 for a virtual thread. */
  public static long current() {
    return of(Thread.currentThread());
  }

  public static boolean isInNativeCode(Thread thread) {
    long record = of(thread);
    return record != 0
        && Raw.i4(record + VmTables.offset("JavaThread::_thread_state"))
            == VmTables.constant("_thread_in_native");
  }

  /** The kernel's id of a thread, or 0 if that has ended. */
  public static int idOf(Thread thread) {
    long record = of(thread);
    long system = record == 0 ? 0 : Raw.word(record + VmTables.offset("JavaThread::_osthread"));
    return system == 0 ? 0 : Raw.i4(system + VmTables.offset("OSThread::_thread_id"));
  }

  static long of(Thread thread) {
    return Raw.UNSAFE.getLong(thread, RECORD);
  }
}
