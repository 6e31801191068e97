package fleetwarm.hotspot.instance;

import java.util.concurrent.locks.LockSupport;

/**
 * The thread for the exit of an instance whose service has shutdown hooks. Those may serve for
 * minutes, so it follows the cache until they have ended, and a revocation still reaches it.
 */
final class Drain extends Thread {
  private final Instance instance;
  private volatile boolean isOver;

  private Drain(OwnThreads own, Instance instance) {
    super(own, null, "fleetwarm-exit", OwnThreads.STACK_BYTES, false);
    this.instance = instance;
  }

  /** Call it from a shutdown hook. Returns false if that hook must make the exit itself. */
  static boolean begin(OwnThreads own, Instance instance) {
    Thread drain = OwnThreads.setApart(new Drain(own, instance));
    if (!LastHook.runAfterAllHooks(drain)) {
      return false;
    }
    drain.start();
    return true;
  }

  /** On its own thread, and after the hooks on the one that exits. */
  @Override
  public void run() {
    if (currentThread() != this) {
      isOver = true;
      LockSupport.unpark(this);
      LastHook.await(this);
      return;
    }
    while (!isOver) {
      var unused = interrupted();
      LockSupport.park();
    }
    instance.run();
  }
}
