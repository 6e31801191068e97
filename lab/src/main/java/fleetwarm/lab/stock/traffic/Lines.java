package fleetwarm.lab.stock.traffic;

import fleetwarm.lab.services.Script;
import java.util.Locale;

/** Collects requests, one to a line. */
final class Lines {
  private final StringBuilder text = new StringBuilder();
  private int count;

  /** Formats JSON that is written with single quotes, for easier reading. */
  static String json(String template, Object... values) {
    return String.format(Locale.ROOT, template.replace('\'', '"'), values);
  }

  void add(String line) {
    text.append(line).append('\n');
    count++;
  }

  int count() {
    return count;
  }

  Script asCycle() {
    return Script.of("", text);
  }
}
