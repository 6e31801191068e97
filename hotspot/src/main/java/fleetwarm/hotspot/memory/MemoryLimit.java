package fleetwarm.hotspot.memory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * The limits that control groups put on this process's memory, as in a container. It reads both
 * versions' files itself, since the JDK's reader would start classes that read settings once.
 */
public final class MemoryLimit {
  /** The room where no limit is known. */
  public static final long NONE = Long.MAX_VALUE;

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
  private final File root;
  private final File own;

  public MemoryLimit() {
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
    version = found;
    root = new File(system, version.root);
    own = new File(root, path);
  }

  /**
   * How many more bytes the process's group, and each above it, can take before the kernel kills.
   * Cached files count as room, since the kernel drops them first.
   */
  public long room() {
    long least = roomIn(root);
    // A container may have its own group at the root, and none of the folders below.
    for (File group = own; group != null && !group.equals(root); group = group.getParentFile()) {
      least = Math.min(least, roomIn(group));
    }
    return least;
  }

  private long roomIn(File group) {
    long limit = numberIn(read(group, version.limit), "", NONE);
    if (limit > LARGEST_LIMIT) {
      return NONE;
    }
    String statistics = read(group, "memory.stat");
    return limit
        - numberIn(read(group, version.usage), "", 0)
        + numberIn(statistics, version.total + "active_file ", 0)
        + numberIn(statistics, version.total + "inactive_file ", 0);
  }

  /** The number that follows a label at the start of a line. */
  private static long numberIn(String text, String label, long otherwise) {
    int start = ("\n" + text).indexOf("\n" + label);
    int end = start + label.length();
    while (start >= 0 && end < text.length() && Character.isDigit(text.charAt(end))) {
      end++;
    }
    String digits = start < 0 ? "" : text.substring(start + label.length(), end);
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
