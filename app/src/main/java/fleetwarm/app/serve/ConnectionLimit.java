package fleetwarm.app.serve;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * How many clients the server takes; the others wait in the kernel's queue. It leaves descriptors
 * for what is opened late: plugins, calls to the cache, and the host's native libraries.
 */
final class ConnectionLimit {
  private static final int MOST = 10_000;

  /** So many are always taken, which spares most starts the host's management classes. */
  private static final int LEAST = 8;

  private static final int SPARE_DESCRIPTORS = 48;

  private long limit;

  boolean allowsMoreThan(int connections) {
    if (connections < LEAST) {
      return true;
    }
    if (limit == 0) {
      limit = MOST;
      if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean os) {
        long free = os.getMaxFileDescriptorCount() - os.getOpenFileDescriptorCount();
        limit = Math.min(MOST, connections + Math.max(0, free - SPARE_DESCRIPTORS));
      }
    }
    return connections < limit;
  }
}
