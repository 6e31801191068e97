import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** Builds an index of its data for args[0] seconds of CPU time, and then fails before it serves. */
public class Api {
  static final int[] index = new int[1 << 16];

  static void add(byte[] block, int length) {
    for (int at = 0, hash = 0; at < length; at++) index[(hash = hash * 31 + block[at]) & 0xFFFF]++;
  }

  public static void main(String[] args) throws Exception {
    byte[] block = new byte[8192];
    long endNs = (long) (Double.parseDouble(args[0]) * 1e9);
    while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < endNs) {
      try (InputStream data = Files.newInputStream(Path.of("data"))) {
        for (int length; (length = data.read(block)) > 0; ) add(block, length);
      }
    }
    throw new IllegalStateException("cannot reach the database");
  }
}
