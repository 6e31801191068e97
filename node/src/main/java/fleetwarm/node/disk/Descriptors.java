package fleetwarm.node.disk;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/**
 * How a node divides the files that it may have open, so that no use can starve the store.
 *
 * @param tables of the store, which are all open
 * @param packs the files of packs and feeds
 * @param connections those that it accepts
 */
public record Descriptors(int tables, int packs, int connections) {
  /** For jars, event loops, calls to peers, and what the store is writing. */
  private static final int OTHERS = 192;

  private static final int LEAST_LIMIT = 2 * OTHERS;

  /** Below this, connections need the files more than packs do. */
  private static final int ROOMY = 65_536;

  /** Less than tables hold on average. */
  private static final long BYTES_PER_TABLE = 5 << 20;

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
    int tables = (int) Math.min(rest / 4, Integer.MAX_VALUE);
    int packs = (int) Math.min(rest / 4, rest < ROOMY ? 1_024 : 4_096);
    return new Descriptors(tables, packs, (int) Math.min(rest - tables - packs, 50_000));
  }

  /** The largest store whose tables can all be open. */
  public long storeBytes() {
    return tables * BYTES_PER_TABLE;
  }

  /** The {@code ulimit -n} that a store of this size needs. */
  public static long limitFor(long storeBytes) {
    return OTHERS + 4 * (1 + (storeBytes - 1) / BYTES_PER_TABLE);
  }

  /** Throws if the store has too many tables. */
  void checkFor(Path store) throws IOException {
    String[] found = store.toFile().list((folder, name) -> name.endsWith(".sst"));
    if (found != null && found.length > tables) {
      throw new IOException(
          "its %s tables must all be open; raise ulimit -n to at least %s"
              .formatted(found.length, limitFor(found.length * BYTES_PER_TABLE)));
    }
  }
}
