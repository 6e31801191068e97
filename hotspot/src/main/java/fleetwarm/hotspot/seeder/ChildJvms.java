package fleetwarm.hotspot.seeder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.hotspot.wire.Linux;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Looks for a JVM that this one has started. {@code ProcessHandle} would start a JDK's pool. */
final class ChildJvms {
  private static final int STAT_BYTES = 128;

  private ChildJvms() {}

  static boolean exist() {
    String[] processes = new File("/proc").list();
    for (String process : processes == null ? new String[0] : processes) {
      if (Character.isDigit(process.charAt(0)) && isOne(process)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isOne(String process) {
    try (InputStream in = new FileInputStream("/proc/" + process + "/stat")) {
      // Its id, its name, its state and its parent's id come first.
      String[] fields = new String(in.readNBytes(STAT_BYTES), ISO_8859_1).split(" ", -1);
      return fields.length > 3
          && fields[1].equals("(java)")
          && !fields[2].equals("Z")
          && fields[3].equals("" + Linux.pid());
    } catch (IOException hasEnded) {
      return false;
    }
  }
}
