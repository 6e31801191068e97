package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.Agents;
import fleetwarm.hotspot.vm.ExitCall;
import fleetwarm.hotspot.vm.Signals;
import org.jspecify.annotations.Nullable;

/**
 * Waits for a seeder's {@link ExitHook} after all other hooks, where plain java halts. That can
 * take minutes, so it first does what a halt does: it tells the agents, and then stops the
 * service's threads. If a step cannot be made, the seeder gives up its last entries.
 *
 * <p>It is a thread only to be started as a hook. It then takes the last of the JDK's own slots,
 * whose hooks run on the thread that exits.
 */
final class LastHook extends Thread {
  /** For the JVM's own halt, which may write an archive of classes. */
  private static final int HALT_SECONDS = 60;

  private static final String SHUTDOWN = "java.lang.Shutdown";

  private static @Nullable Standstill prepared;

  private final OwnThreads own;
  private final Instance instance;
  private final ExitHook exit;
  private final Thread gate;

  LastHook(OwnThreads own, Instance instance, ExitHook exit, Thread gate) {
    super(own, null, "fleetwarm-last", OwnThreads.STACK_BYTES, false);
    this.own = own;
    this.instance = instance;
    this.exit = exit;
    this.gate = gate;
  }

  /**
   * Does the slow steps of the exit, unless they are done. A seeder calls it as it starts, since
   * the service works on for as long as they take at the exit.
   */
  static synchronized Standstill prepare(OwnThreads own) {
    if (prepared == null) {
      Raw.UNSAFE.ensureClassInitialized(ExitCall.class);
      Raw.UNSAFE.ensureClassInitialized(ExitDeadline.class);
      Raw.UNSAFE.ensureClassInitialized(Agents.class);
      prepared = new Standstill(own);
    }
    return prepared;
  }

  @Override
  public void start() {
    exit.start();
    try {
      if (instance.seeds() && runAfterAllHooks(this)) {
        return;
      }
    } catch (Throwable unknown) {
      // Were it thrown, the service's own hooks might not run.
    }
    super.start();
  }

  /** Tells whether the last slot was free. */
  static synchronized boolean runAfterAllHooks(Runnable last) {
    Runnable[] slots = (Runnable[]) JdkFields.readStatic(SHUTDOWN, "hooks");
    if (slots[slots.length - 1] != null) {
      return false;
    }
    slots[slots.length - 1] = last;
    return true;
  }

  @Override
  public void run() {
    try {
      if (currentThread() != this && gate.isAlive() && exit.knowsStatus()) {
        waitAlone();
        return;
      }
    } catch (Throwable unable) {
      // As with a full heap, or an unknown JVM.
    }
    exit.hurry();
    await(exit);
  }

  @SuppressWarnings("ThreadJoinLoop")
  static void await(Thread thread) {
    while (true) {
      try {
        thread.join();
        return;
      } catch (InterruptedException notForUs) {
        // The JDK waits on for a hook too.
      }
    }
  }

  private void waitAlone() {
    Standstill standstill = prepare(own);
    // As in a halt, no other thread can now change the status, or be stopped with this lock.
    synchronized (JdkFields.readStatic(SHUTDOWN, "haltLock")) {
      // All that is slow comes first, as the service may call an agent until it stands still.
      ExitDeadline deadline = exit.prepareDeadline();
      Signals.mute();
      Agents.dismiss();
      exit.begin(deadline);
      standstill.keepUntilEndOf(exit);
      exit.hurry();
      deadline.putOff(HALT_SECONDS);
    }
  }
}
