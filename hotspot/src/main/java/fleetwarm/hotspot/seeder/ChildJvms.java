package fleetwarm.hotspot.seeder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.hotspot.wire.Linux;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Looks for a JVM that this one has started. {@code ProcessHandle} would start a JDK's pool. */
final class ChildJvms {
  private static final int STAT_BYTES = 512;
  private static final int USER_TICKS = 13;
  private static final long TICK_NS = 10_000_000;

  private ChildJvms() {}

  /** The CPU time that the busiest has used, or -1 if there is none. */
  static long cpuNs() {
    long most = -1;
    String[] processes = new File("/proc").list();
    for (String process : processes == null ? new String[0] : processes) {
      if (Character.isDigit(process.charAt(0))) {
        most = Math.max(most, cpuNsIfOne(process));
      }
    }
    return most;
  }

  private static long cpuNsIfOne(String process) {
    try (InputStream in = new FileInputStream("/proc/" + process + "/stat")) {
      // Its id, its name, its state and its parent's id come first.
      String[] fields = new String(in.readNBytes(STAT_BYTES), ISO_8859_1).split(" ", -1);
      return fields.length > USER_TICKS + 1
              && fields[1].equals("(java)")
              && !fields[2].equals("Z")
              && fields[3].equals("" + Linux.pid())
          ? (Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[USER_TICKS + 1])) * TICK_NS
          : -1;
    } catch (IOException hasEnded) {
      return -1;
    }
  }
}
