package fleetwarm.lab.services;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.support.LabException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * An endless stream of lines in bounded memory: an opening, then a cycle over and over. Each cycle
 * of requests ends by resetting the service's data, so that the responses form a script too.
 */
public record Script(byte[] opening, byte[] cycle) {
  public static Script of(CharSequence opening, CharSequence cycle) {
    return new Script(opening.toString().getBytes(UTF_8), cycle.toString().getBytes(UTF_8));
  }

  /** Never ends. */
  public Iterator<String> lines() {
    List<String> first = new String(opening, UTF_8).lines().toList();
    List<String> rest = new String(cycle, UTF_8).lines().toList();
    return LongStream.iterate(-first.size(), i -> i + 1)
        .mapToObj(
            i -> i < 0 ? first.get((int) i + first.size()) : rest.get((int) (i % rest.size())))
        .iterator();
  }

  /** How many requests {@link #responsesIn} needs answers to. */
  public int linesToRecord() {
    return countLines(opening, 0, opening.length) + cycleLines() + recheckedLines();
  }

  /**
   * Cuts the answers to these requests into an opening and a cycle.
   *
   * @param source what the answers are, for the message if they do not repeat
   */
  public Script responsesIn(byte[] answers, String source) {
    int cycleStart = skipLines(answers, 0, countLines(opening, 0, opening.length));
    int cycleEnd = skipLines(answers, cycleStart, cycleLines());
    int again = skipLines(answers, cycleEnd, recheckedLines()) - cycleEnd;
    if (again == 0
        || !Arrays.equals(
            answers, cycleStart, cycleStart + again, answers, cycleEnd, cycleEnd + again)) {
      throw new LabException(source + " do not repeat with the requests");
    }
    return new Script(
        Arrays.copyOf(answers, cycleStart), Arrays.copyOfRange(answers, cycleStart, cycleEnd));
  }

  /** The start of a second cycle is answered too, to show that responses repeat. */
  int recheckedLines() {
    return Math.max(1, cycleLines() / 20);
  }

  public int cycleLines() {
    return countLines(cycle, 0, cycle.length);
  }

  public static int countLines(byte[] bytes, int from, int to) {
    int lines = 0;
    for (int i = from; i < to; i++) {
      lines += bytes[i] == '\n' ? 1 : 0;
    }
    return lines;
  }

  /** The offset at which the given number of lines, starting at {@code from}, has ended. */
  public static int skipLines(byte[] bytes, int from, int lines) {
    int offset = from;
    for (int left = lines; left > 0 && offset < bytes.length; offset++) {
      left -= bytes[offset] == '\n' ? 1 : 0;
    }
    return offset;
  }
}
