package fleetwarm.app.tiering;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The calling thread's CPU time in nanoseconds. Its first reading loads the host's management
 * classes, so an instance whose statistics nobody can read gets a clock that stands still.
 */
final class CpuClock implements LongSupplier {
  private final boolean running;
  private @Nullable ThreadMXBean threads;

  CpuClock(boolean running) {
    this.running = running;
  }

  @Override
  public long getAsLong() {
    if (!running) {
      return 0;
    }
    if (threads == null) {
      threads = ManagementFactory.getThreadMXBean();
    }
    return threads.getCurrentThreadCpuTime();
  }
}
