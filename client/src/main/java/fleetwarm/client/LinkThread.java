package fleetwarm.client;

import org.jspecify.annotations.Nullable;

/**
 * A thread that serves one {@link Link} after another, and ends once it has been idle for a while.
 * All clients of a process share the idle ones: a JVM starts one thread at a time and waits for it
 * to run, which takes long where cores are short. It takes no heap to become idle.
 */
final class LinkThread implements Runnable {
  private static final int LINGER_MS = 500;

  /** The head of a ring of the idle ones, the latest first. Its lock guards the ring. */
  private static final LinkThread IDLE = new LinkThread(null);

  private LinkThread before = this;
  private LinkThread after = this;
  private @Nullable Link link;

  private LinkThread(@Nullable Link first) {
    link = first;
  }

  /** Throws {@link OutOfMemoryError} if it needs a thread, and the process may have no more. */
  static void serve(Link link) {
    LinkThread idle;
    synchronized (IDLE) {
      idle = IDLE.after;
      var unused = idle.leaveRing();
    }
    if (idle.equals(IDLE)) {
      Threads.start("link", new LinkThread(link));
    } else {
      idle.hand(link);
    }
  }

  @Override
  public void run() {
    for (Link next = take(); next != null; next = take()) {
      next.run();
      synchronized (IDLE) {
        before = IDLE;
        after = IDLE.after;
        after.before = this;
        IDLE.after = this;
      }
    }
  }

  private synchronized void hand(Link next) {
    link = next;
    notifyAll();
  }

  /** Returns null if it has left the ring for lack of work. */
  private synchronized @Nullable Link take() {
    long endNs = Clock.after(LINGER_MS);
    while (link == null && (Clock.msUntil(endNs) > 0 || !leaveRing())) {
      Threads.await(this, Clock.msUntil(endNs) + 1L);
    }
    Link taken = link;
    link = null;
    return taken;
  }

  /** Returns false if it was not in the ring, as when it is about to be handed a link. */
  private boolean leaveRing() {
    synchronized (IDLE) {
      boolean wasIn = !after.equals(this);
      before.after = after;
      after.before = before;
      before = this;
      after = this;
      return wasIn;
    }
  }
}
