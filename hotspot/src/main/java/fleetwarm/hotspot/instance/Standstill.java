package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.Suspension;

/**
 * Keeps the service's threads suspended while ours work. It allocates nothing once it is made: a
 * collection may wait for a suspended thread, which only the next look lets go.
 */
final class Standstill {
  private static final int NAP_MICROS = 5_000;
  private static final int RETRY_MICROS = 200;
  private static final int NAPS_BETWEEN_LOOKS = 20;

  /** For so many looks a thread of ours may wait for a lock, which a suspended one may hold. */
  private static final int MOST_BLOCKED_LOOKS = 100;

  private static final long FIELDS = Raw.UNSAFE.objectFieldOffset(Thread.class, "holder");

  private final OwnThreads own;
  private final long nap = Native.function("usleep");
  private final Object cleaning = cleanersLock();
  private final Thread dispatcher;
  private boolean isOneOfOursBlocked;

  Standstill(OwnThreads own) {
    this.own = own;
    dispatcher = signalDispatcher(own.getParent());
    Suspension.keepExitFromWaiting();
    look(/* suspends= */ false); // Loads all that a look needs.
  }

  /** It naps in C, as a virtual thread that waited in Java would need a carrier to come back. */
  void keepUntilEndOf(Thread awaited) {
    for (int blocked = 0; awaited.isAlive() && blocked < MOST_BLOCKED_LOOKS; ) {
      if (look(/* suspends= */ true)) {
        Native.call(nap, RETRY_MICROS, 0, 0);
        continue; // It may still run, or have started another.
      }
      blocked = isOneOfOursBlocked ? blocked + 1 : 0;
      for (int naps = 0; naps < NAPS_BETWEEN_LOOKS && awaited.isAlive(); naps++) {
        Native.call(nap, NAP_MICROS, 0, 0);
      }
    }
  }

  /** Returns whether any thread of the service's was still running. */
  private boolean look(boolean suspends) {
    boolean ran = false;
    isOneOfOursBlocked = false;
    // From the end, so that a thread which leaves the list makes us miss no other.
    for (int index = Suspension.countThreads() - 1; index >= 0; index--) {
      Thread thread = Suspension.thread(index);
      if (thread != null && isIn(own, thread)) {
        isOneOfOursBlocked |= thread.getState() == Thread.State.BLOCKED;
      } else if (thread != null && thread != dispatcher && suspends) {
        ran |= Suspension.suspend(thread, cleaning);
      }
    }
    return ran;
  }

  /** A native thread is listed while it attaches, before it can be asked for its group. */
  private static boolean isIn(ThreadGroup group, Thread thread) {
    return Raw.UNSAFE.getReference(thread, FIELDS) != null && thread.getThreadGroup() == group;
  }

  /** A signal shortens the wait. Under -Xrs there is none, and this gives the caller. */
  private static Thread signalDispatcher(ThreadGroup root) {
    for (int index = Suspension.countThreads() - 1; index >= 0; index--) {
      Thread thread = Suspension.thread(index);
      if (thread != null && isIn(root, thread) && "Signal Dispatcher".equals(thread.getName())) {
        return thread;
      }
    }
    return Thread.currentThread();
  }

  /** Our threads take it for each file and inflater. */
  private static Object cleanersLock() {
    Object cleaner = JdkFields.readStatic("jdk.internal.ref.CleanerFactory", "commonCleaner");
    Object inner = JdkFields.read(cleaner, cleaner.getClass(), "impl");
    return JdkFields.read(inner, inner.getClass(), Make.LIST_OF_CLEANER);
  }
}
