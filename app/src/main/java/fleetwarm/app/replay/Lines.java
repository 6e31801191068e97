package fleetwarm.app.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits input into UTF-8 lines, ended by LF, CRLF or CR. Unlike {@code BufferedReader} it reads
 * only when told to, so the caller knows when it might have to wait.
 */
final class Lines {
  static final int MAX_LINE_BYTES = 64 << 20;

  private byte[] buffer = new byte[64 << 10];
  private int start;
  private int scanned;
  private int end;
  private boolean afterCarriageReturn;
  private boolean ended;
  private long count;

  /** Returns the next line, or null if no whole line has been read. */
  @Nullable String next() {
    if (afterCarriageReturn && start < end) {
      afterCarriageReturn = false;
      if (buffer[start] == '\n') {
        scanned = ++start;
      }
    }
    scanned = endOfLine(buffer, scanned, end);
    if (scanned == end && (!ended || start == end)) {
      return null;
    }
    String line = new String(buffer, start, scanned - start, UTF_8);
    if (scanned < end) {
      afterCarriageReturn = buffer[scanned++] == '\r';
    }
    start = scanned;
    count++;
    return line;
  }

  private static int endOfLine(byte[] bytes, int from, int to) {
    int at = from;
    while (at < to && bytes[at] != '\n' && bytes[at] != '\r') {
      at++;
    }
    return at;
  }

  boolean ended() {
    return ended;
  }

  /** Reads once. Call it only after {@link #next} has returned null. */
  void fill(InputStream in) throws IOException {
    if (start > 0) {
      System.arraycopy(buffer, start, buffer, 0, end - start);
      end -= start;
      scanned -= start;
      start = 0;
    }
    if (end > MAX_LINE_BYTES) {
      throw new IOException("line " + (count + 1) + " of the input is longer than 64 MiB");
    }
    if (end == buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(2 * end, MAX_LINE_BYTES + 1));
    }
    int length;
    try {
      length = in.read(buffer, end, buffer.length - end);
    } catch (IOException e) {
      throw new IOException("cannot read the input: " + e.getMessage(), e);
    }
    ended = length < 0;
    end += Math.max(length, 0);
  }
}
