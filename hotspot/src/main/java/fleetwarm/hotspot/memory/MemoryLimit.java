package fleetwarm.hotspot.memory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Supplier;

/**
 * The limits on this process's memory: those of its control groups, as in a container, and the
 * machine's own. It reads both versions' files itself, since the JDK's reader would start classes
 * that read settings once.
 */
final class MemoryLimit implements Supplier<MemoryLimit.Reading> {
  /**
   * The least limit, and the fewest bytes that are left under any before the kernel kills or
   * throttles. Caches count as room, since the kernel drops them first.
   */
  record Reading(long limit, long room) {
    Reading and(Reading other) {
      return new Reading(Math.min(limit, other.limit), Math.min(room, other.room));
    }
  }

  /** The limit and the room where none is known. */
  static final long NONE = Long.MAX_VALUE;

  /** The first version writes a number near 2 to the 63rd for a group without a limit. */
  private static final long LARGEST_LIMIT = 1L << 60;

  /** What one version calls its folder and two files, and how it marks totals in its statistics. */
  private record Version(String root, String limit, String usage, String total) {}

  private static final Version FIRST =
      new Version(
          "sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_");
  private static final Version SECOND =
      new Version("sys/fs/cgroup", "memory.max", "memory.current", "");

  private final Version version;
  private final File system;
  private final File root;
  private final File own;

  MemoryLimit() {
    this(new File("/"));
  }

  MemoryLimit(File system) {
    Version found = SECOND;
    String path = "";
    for (String line : read(system, "proc/self/cgroup").split("\n", -1)) {
      String[] fields = line.split(":", 3);
      if (fields.length == 3 && ("," + fields[1] + ",").contains(",memory,")) {
        found = FIRST;
        path = fields[2];
        break;
      } else if (fields.length == 3 && fields[1].isEmpty()) {
        path = fields[2];
      }
    }
    this.system = system;
    version = found;
    root = new File(system, version.root);
    own = new File(root, path);
  }

  @Override
  public Reading get() {
    Reading least = ofMachine().and(of(root));
    // A container may have its own group at the root, and none of the folders below.
    for (File group = own; group != null && !group.equals(root); group = group.getParentFile()) {
      least = least.and(of(group));
    }
    return least;
  }

  private Reading ofMachine() {
    String counts = read(system, "proc/meminfo");
    long totalKb = numberIn(counts, "MemTotal:", 0);
    long freeKb = numberIn(counts, "MemAvailable:", totalKb) + numberIn(counts, "SwapFree:", 0);
    return totalKb == 0 ? new Reading(NONE, NONE) : new Reading(totalKb << 10, freeKb << 10);
  }

  private Reading of(File group) {
    long limit = numberIn(read(group, version.limit), "", NONE);
    // Only the first version tells of a limit above the groups that a container can see.
    String statistics = !version.total.isEmpty() ? read(group, "memory.stat") : "";
    limit = Math.min(limit, numberIn(statistics, "hierarchical_memory_limit ", NONE));
    limit = Math.min(limit, numberIn(read(group, "memory.high"), "", NONE));
    if (limit > LARGEST_LIMIT) {
      return new Reading(NONE, NONE);
    }
    statistics = statistics.isEmpty() ? read(group, "memory.stat") : statistics;
    long caches =
        numberIn(statistics, version.total + "active_file ", 0)
            + numberIn(statistics, version.total + "inactive_file ", 0)
            + numberIn(statistics, "slab_reclaimable ", 0);
    return new Reading(limit, limit - numberIn(read(group, version.usage), "", 0) + caches);
  }

  /** The number that follows a label at the start of a line. */
  private static long numberIn(String text, String label, long otherwise) {
    int start = ("\n" + text).indexOf("\n" + label);
    int end = start + label.length();
    while (start >= 0 && end < text.length() && " 0123456789".indexOf(text.charAt(end)) >= 0) {
      end++;
    }
    String digits = start < 0 ? "" : text.substring(start + label.length(), end).strip();
    return digits.isEmpty() ? otherwise : Long.parseLong(digits);
  }

  private static String read(File folder, String name) {
    File file = new File(folder, name);
    if (!file.canRead()) {
      return "";
    }
    try (InputStream in = new FileInputStream(file)) {
      return new String(in.readAllBytes(), ISO_8859_1);
    } catch (IOException goneOrOutOfDescriptors) {
      return "";
    }
  }
}
