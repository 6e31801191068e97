package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.vm.Suspension;

/**
 * Waits for a seeder's {@link ExitHook} after all other hooks, where plain java halts. That can
 * take minutes, so the service's threads are suspended first.
 *
 * <p>It is a thread only to be started as a hook. It then takes the last of the JDK's own slots,
 * whose hooks run on the thread that exits.
 */
final class LastHook extends Thread {
  private static final int NAP_MICROS = 5_000;
  private static final int RETRY_MICROS = 200;
  private static final int NAPS_BETWEEN_LOOKS = 20;

  /** For so many looks a thread of ours may wait for a lock, which a suspended one may hold. */
  private static final int MOST_BLOCKED_LOOKS = 100;

  private final OwnThreads own;
  private final Instance instance;
  private final Thread exit;
  private final Thread gate;

  LastHook(OwnThreads own, Instance instance, Thread exit, Thread gate) {
    super(own, null, "fleetwarm-last", OwnThreads.STACK_BYTES, false);
    this.own = own;
    this.instance = instance;
    this.exit = exit;
    this.gate = gate;
  }

  @Override
  public void start() {
    exit.start();
    try {
      Runnable[] slots = (Runnable[]) ofShutdown("hooks");
      if (instance.seeds() && slots[slots.length - 1] == null) {
        slots[slots.length - 1] = this;
        return;
      }
    } catch (Throwable unknown) {
      // Were it thrown, the service's own hooks might not run.
    }
    super.start();
  }

  @Override
  @SuppressWarnings("ThreadJoinLoop")
  public void run() {
    try {
      if (currentThread() != this && gate.isAlive()) {
        waitAlone();
        return;
      }
    } catch (Throwable unable) {
      // As with a full heap, or an unknown JVM. The service then runs on.
    }
    while (true) {
      try {
        exit.join();
        return;
      } catch (InterruptedException notForUs) {
        // The JDK waits on for a hook too.
      }
    }
  }

  /** It naps in C, as a virtual thread that waited in Java would need a carrier to come back. */
  private void waitAlone() {
    long nap = Native.function("usleep");
    Object halting = ofShutdown("haltLock");
    Object cleaning = cleanersLock();
    Suspension.keepExitFromWaiting();
    for (int blocked = 0; exit.isAlive() && blocked < MOST_BLOCKED_LOOKS; ) {
      try {
        Thread[] threads = threads();
        // A thread that was suspended with this lock would keep the JVM from halting.
        synchronized (halting) {
          if (suspendOthers(threads, cleaning)) {
            Native.call(nap, RETRY_MICROS, 0, 0);
            continue; // It may still run, or have started another.
          }
        }
        blocked = isOneOfOursBlocked(threads) ? blocked + 1 : 0;
      } catch (OutOfMemoryError fullHeap) {
        blocked++;
      }
      for (int naps = 0; naps < NAPS_BETWEEN_LOOKS && exit.isAlive(); naps++) {
        Native.call(nap, NAP_MICROS, 0, 0);
      }
    }
  }

  /** Returns whether any was still running. */
  private boolean suspendOthers(Thread[] threads, Object lock) {
    boolean any = false;
    for (Thread thread : threads) {
      any |= thread != null && !isNeeded(thread) && Suspension.suspend(thread, lock);
    }
    return any;
  }

  /** A signal shortens the wait. */
  private boolean isNeeded(Thread thread) {
    ThreadGroup group = thread.getThreadGroup();
    return group == own
        || (group == own.getParent() && thread.getName().equals("Signal Dispatcher"));
  }

  private boolean isOneOfOursBlocked(Thread[] threads) {
    for (Thread thread : threads) {
      if (thread != null && thread.getThreadGroup() == own && thread.getState() == State.BLOCKED) {
        return true;
      }
    }
    return false;
  }

  /** With nulls at the end. */
  private Thread[] threads() {
    ThreadGroup root = own.getParent();
    Thread[] threads = new Thread[2 * root.activeCount()];
    root.enumerate(threads);
    return threads;
  }

  /** Our threads take it for each file and inflater. */
  private static Object cleanersLock() {
    Object cleaner = readStatic("jdk.internal.ref.CleanerFactory", "commonCleaner");
    Object inner = ClassPath.read(cleaner, cleaner.getClass(), "impl");
    return ClassPath.read(inner, inner.getClass(), Make.LIST_OF_CLEANER);
  }

  private static Object ofShutdown(String field) {
    return readStatic("java.lang.Shutdown", field);
  }

  private static Object readStatic(String className, String field) {
    Class<?> holder = Class.forName(Object.class.getModule(), className);
    return ClassPath.read(holder, holder, field);
  }
}
