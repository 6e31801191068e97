package fleetwarm.hotspot.seeder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.hotspot.wire.Linux;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Looks for JVMs that descend from this one. {@code ProcessHandle} would start a JDK's pool. */
final class ChildJvms {
  private static final int STAT_BYTES = 512;
  private static final int MOST_GENERATIONS = 32;
  private static final int USER_TICKS = 11;
  private static final long TICK_NS = 10_000_000;

  private record Facts(boolean isJvm, String parent, String group, long cpuNs) {}

  private ChildJvms() {}

  /**
   * The CPU time that the busiest has used, or -1 if there is none. The time of another process
   * group counts as 0, since the command of {@code --while} may have left its load generator there.
   */
  static long cpuNs() {
    String self = Long.toString(Linux.pid());
    Facts own = factsOf(self);
    long most = -1;
    String[] processes = new File("/proc").list();
    for (String process : processes == null ? new String[0] : processes) {
      Facts facts = Character.isDigit(process.charAt(0)) ? factsOf(process) : null;
      if (own != null && facts != null && facts.isJvm && descendsFrom(self, facts)) {
        most = Math.max(most, facts.group.equals(own.group) ? facts.cpuNs : 0);
      }
    }
    return most;
  }

  private static boolean descendsFrom(String ancestor, @Nullable Facts facts) {
    for (int i = 0; facts != null && i < MOST_GENERATIONS; i++, facts = factsOf(facts.parent)) {
      if (facts.parent.equals(ancestor)) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable Facts factsOf(String process) {
    try (InputStream in = new FileInputStream("/proc/" + process + "/stat")) {
      String line = new String(in.readNBytes(STAT_BYTES), ISO_8859_1);
      // After its name, which may have any letters, come its state, its parent and its group.
      String[] fields = line.substring(line.lastIndexOf(')') + 1).trim().split(" ", -1);
      if (fields.length <= USER_TICKS + 1) {
        return null;
      }
      long ticks = Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[USER_TICKS + 1]);
      return new Facts(
          line.contains(" (java) ") && !fields[0].equals("Z"),
          fields[1],
          fields[2],
          ticks * TICK_NS);
    } catch (IOException hasEnded) {
      return null;
    }
  }
}
