package fleetwarm.hotspot.measure;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.wire.Keeper;
import fleetwarm.sharing.cli.RequestCounter;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * How much work the service has done: its own count of requests, or else the bytes that it has
 * written to sockets, pipes and files. The kernel leaves the agent's {@code sendto} out of those.
 */
public final class WorkCount {
  private static final String WRITTEN = "wchar: ";

  private final String counter;

  /** Takes the text of {@code --counter}, which may be empty. */
  public WorkCount(String counter) {
    this.counter = counter;
  }

  boolean isOfRequests() {
    return !counter.isEmpty();
  }

  long read() throws IOException {
    return isOfRequests()
        ? new RequestCounter(counter).count()
        : Long.parseLong(bytesWritten()) - Keeper.writtenBytes();
  }

  private static String bytesWritten() throws IOException {
    try (InputStream in = new FileInputStream("/proc/self/io")) {
      String counts = new String(in.readAllBytes(), UTF_8);
      int at = counts.indexOf(WRITTEN) + WRITTEN.length();
      return counts.substring(at, counts.indexOf('\n', at));
    }
  }
}
