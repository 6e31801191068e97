package fleetwarm.sharing.cli;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of Prometheus's text format. It is read inside a service, where neither regular
 * expressions nor {@code Double.parseDouble} may have been started.
 *
 * @param labels each as {@code NAME="VALUE"}, with the escapes that it came with
 * @param value empty if the line ends before it
 */
record Sample(String metric, List<String> labels, String value) {
  /** Null if the line is no sample. */
  static @Nullable Sample parse(String line) {
    int at = endOfName(line, 0);
    String metric = line.substring(0, at);
    List<String> labels = new ArrayList<>();
    at = past(" \t", line, at);
    if (line.startsWith("{", at)) {
      for (at = past(" \t", line, at + 1); !line.startsWith("}", at); at = past(" \t,", line, at)) {
        int nameEnd = endOfName(line, at);
        int sign = past(" \t", line, nameEnd);
        int quote = past(" \t", line, sign + 1);
        int end = endOfQuoted(line, quote);
        if (nameEnd == at || !line.startsWith("=", sign) || end < 0) {
          return null;
        }
        labels.add(line.substring(at, nameEnd) + "=" + line.substring(quote, end));
        at = end;
      }
      at = past(" \t", line, at + 1);
    }
    String rest = line.substring(at).replace('\t', ' ') + " ";
    return metric.isEmpty()
        ? null
        : new Sample(metric, labels, rest.substring(0, rest.indexOf(' ')));
  }

  /** Whether it has the other one's metric, and all of its labels. */
  boolean isOf(Sample wanted) {
    return metric.equals(wanted.metric) && labels.containsAll(wanted.labels);
  }

  /** Right to about 15 digits. Throws {@link NumberFormatException}, also for an infinite one. */
  double number() {
    if (value.isEmpty() || value.equals("NaN")) {
      return Double.NaN;
    }
    int mark = Math.max(value.indexOf('e'), value.indexOf('E'));
    String digits = mark < 0 ? value : value.substring(0, mark);
    int exponent = mark < 0 ? 0 : Integer.parseInt(value.substring(mark + 1));
    double whole = 0;
    boolean isFraction = false;
    for (int at = past("+-", digits, 0); at < digits.length(); at++) {
      if (digits.charAt(at) == '.') {
        isFraction = true;
      } else {
        whole = 10 * whole + Integer.parseInt(digits, at, at + 1, 10);
        exponent -= isFraction ? 1 : 0;
      }
    }
    double scale = Math.pow(10, Math.abs(exponent));
    return (digits.startsWith("-") ? -1 : 1) * (exponent < 0 ? whole / scale : whole * scale);
  }

  private static int endOfName(String line, int from) {
    int at = from;
    while (at < line.length() && " \t{}=,\"#".indexOf(line.charAt(at)) < 0) {
      at++;
    }
    return at;
  }

  /** Behind the closing quote, or -1. */
  private static int endOfQuoted(String line, int quote) {
    for (int at = quote + 1; line.startsWith("\"", quote) && at < line.length(); at++) {
      if (line.charAt(at) == '"') {
        return at + 1;
      }
      at += line.charAt(at) == '\\' ? 1 : 0;
    }
    return -1;
  }

  private static int past(String characters, String line, int from) {
    int at = from;
    while (at < line.length() && characters.indexOf(line.charAt(at)) >= 0) {
      at++;
    }
    return at;
  }
}
