package fleetwarm.hotspot.measure;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.wire.Child;
import fleetwarm.sharing.cli.CannotSeed;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * How much work the service has done: its own count of requests, or else the bytes that it has
 * written to sockets, pipes and files. The kernel leaves the agent's {@code sendto} out of those.
 */
public final class WorkCount {
  private static final String WRITTEN = "wchar: ";

  private final List<String> counter;

  /** Takes the command that prints the count of requests, which may be empty. */
  public WorkCount(List<String> counter) {
    this.counter = counter;
  }

  boolean isOfRequests() {
    return !counter.isEmpty();
  }

  long read() throws IOException {
    try {
      return Long.parseLong(isOfRequests() ? requests() : bytesWritten());
    } catch (NumberFormatException e) {
      throw new IOException("--counter gives no count", e);
    }
  }

  private String requests() throws IOException {
    return Child.beside(counter, CannotSeed.VARIABLES).awaitLine();
  }

  private static String bytesWritten() throws IOException {
    try (InputStream in = new FileInputStream("/proc/self/io")) {
      String counts = new String(in.readAllBytes(), UTF_8);
      int at = counts.indexOf(WRITTEN) + WRITTEN.length();
      return counts.substring(at, counts.indexOf('\n', at));
    }
  }
}
