package fleetwarm.hotspot.seeder;

import fleetwarm.sharing.cli.RequestCounter;
import java.io.IOException;
import java.io.PrintStream;
import java.util.concurrent.locks.LockSupport;

/** The thread that reads the service's count of requests each second, until that is high enough. */
final class CountWatch implements Runnable {
  private static final long POLL_NS = 1_000_000_000;

  /** A service that boots does not answer, nor have its metric before the first request. */
  private static final int SILENT_POLLS = 60;

  private final RequestCounter counter;
  private final long requests;
  private final PrintStream log;
  private volatile boolean isReached;
  private volatile boolean closed;

  CountWatch(RequestCounter counter, long requests, PrintStream log) {
    this.counter = counter;
    this.requests = requests;
    this.log = log;
  }

  void start() {
    Thread thread = new Thread(this, "fleetwarm-counter");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void run() {
    for (int failures = 0; !closed && !isReached; LockSupport.parkNanos(POLL_NS)) {
      var unused = Thread.interrupted();
      try {
        isReached = counter.count() >= requests;
      } catch (IOException e) {
        if (++failures == SILENT_POLLS) {
          log.println("fleetwarm: --counter gives no count so far: " + e.getMessage());
        }
      } catch (OutOfMemoryError e) {
        // That is the service's affair. The next reading does as well.
      }
    }
  }

  boolean isReached() {
    return isReached;
  }

  void close() {
    closed = true;
  }
}
