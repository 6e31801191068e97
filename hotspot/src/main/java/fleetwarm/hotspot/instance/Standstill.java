package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.vm.Attachments;
import fleetwarm.hotspot.vm.Suspension;
import org.jspecify.annotations.Nullable;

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

  private final long nap = Native.function("usleep");
  private final Object cleaning = cleanersLock();
  private final Attachments attachments = new Attachments();
  private final Suspension suspension;

  Standstill(OwnThreads own) {
    suspension = new Suspension(own, signalDispatcher(own.getParent()));
  }

  /** It naps in C, as a virtual thread that waited in Java would need a carrier to come back. */
  void keepUntilEndOf(ExitHook awaited) {
    attachments.setBarred(true);
    for (int blocked = 0; awaited.isAlive() && blocked < MOST_BLOCKED_LOOKS; ) {
      int found = suspension.look(cleaning);
      if ((found & Suspension.RAN) != 0) {
        Native.call(nap, RETRY_MICROS, 0, 0);
        continue; // It may still run, or have started another.
      }
      awaited.isAlone = true;
      blocked = (found & Suspension.BLOCKED) != 0 ? blocked + 1 : 0;
      for (int naps = 0; naps < NAPS_BETWEEN_LOOKS && awaited.isAlive(); naps++) {
        Native.call(nap, NAP_MICROS, 0, 0);
      }
    }
    attachments.setBarred(false); // A library's destructor may attach the thread that halts.
  }

  /** A signal shortens the wait. Under -Xrs there is none. */
  private static @Nullable Thread signalDispatcher(ThreadGroup root) {
    Thread[] threads = new Thread[root.activeCount()];
    for (int i = 0, count = root.enumerate(threads, /* recurse= */ false); i < count; i++) {
      if (threads[i].getName().equals("Signal Dispatcher")) {
        return threads[i];
      }
    }
    return null;
  }

  /** Our threads take it for each file and inflater. */
  private static Object cleanersLock() {
    Object cleaner = JdkFields.readStatic("jdk.internal.ref.CleanerFactory", "commonCleaner");
    Object inner = JdkFields.read(cleaner, cleaner.getClass(), "impl");
    return JdkFields.read(inner, inner.getClass(), Make.LIST_OF_CLEANER);
  }
}
