package fleetwarm.node.disk;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * How a node divides the files that it may have open, so that no use can starve the store.
 *
 * @param tables of the store
 * @param packs the files of packs and feeds
 * @param connections those that it accepts
 */
public record Descriptors(int tables, int packs, int connections) {
  /** For jars, event loops, calls to peers, and what the store is writing. */
  private static final int OTHERS = 192;

  private static final int LEAST_LIMIT = 2 * OTHERS;

  /** Throws {@link IllegalArgumentException} if the limit is too low for a node. */
  public static Descriptors ofThisProcess() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long limit = system.getMaxFileDescriptorCount();
    if (limit < LEAST_LIMIT) {
      throw new IllegalArgumentException(
          "a node needs %s open files, and may have only %s; raise ulimit -n"
              .formatted(LEAST_LIMIT, limit));
    }
    long rest = limit - OTHERS;
    int tables = (int) Math.min(rest / 4, 512);
    int packs = (int) Math.min(rest / 4, 4_096);
    return new Descriptors(tables, packs, (int) Math.min(rest - tables - packs, 50_000));
  }
}
