package fleetwarm.lab.services;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * An endless stream of lines in bounded memory: an opening, then a cycle over and over. Each cycle
 * of requests ends by resetting the service's data, so that the responses form a script too.
 */
public record Script(byte[] opening, byte[] cycle) {
  public static Script of(CharSequence opening, CharSequence cycle) {
    return new Script(opening.toString().getBytes(UTF_8), cycle.toString().getBytes(UTF_8));
  }

  public static int countLines(byte[] bytes, int from, int to) {
    int lines = 0;
    for (int i = from; i < to; i++) {
      lines += bytes[i] == '\n' ? 1 : 0;
    }
    return lines;
  }

  /** The offset at which the given number of lines, starting at {@code from}, has ended. */
  static int skipLines(byte[] bytes, int from, int lines) {
    int offset = from;
    for (int left = lines; left > 0 && offset < bytes.length; offset++) {
      left -= bytes[offset] == '\n' ? 1 : 0;
    }
    return offset;
  }
}
