package fleetwarm.sharing.cli;

import fleetwarm.client.Clock;
import fleetwarm.client.Page;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a service's own count of its requests. The page is a number, or has samples in Prometheus's
 * text format, of which the count is the sum.
 */
public final class RequestCounter {
  private static final int PATIENCE_MS = 10_000;

  private final String url;

  /** Null if the page is a number. */
  private final @Nullable Sample wanted;

  /** Takes {@code URL}, {@code URL#METRIC} or {@code URL#METRIC{LABEL="VALUE",...}}. */
  public RequestCounter(String counter) throws IOException {
    int mark = counter.indexOf('#');
    url = mark < 0 ? counter : counter.substring(0, mark);
    var unused = Page.hostOf(url);
    String metric = mark < 0 ? "" : counter.substring(mark + 1);
    wanted = metric.isEmpty() ? null : Sample.parse(metric);
    if (!metric.isEmpty() && (wanted == null || !wanted.value().isEmpty())) {
      throw new IOException("after the # comes NAME or NAME{LABEL=\"VALUE\"}, not " + metric);
    }
  }

  public long count() throws IOException {
    double sum = 0;
    int found = 0;
    try (Page page = Page.open(url, Clock.after(PATIENCE_MS))) {
      for (String line = page.nextLine(); line != null; line = page.nextLine()) {
        double value = valueIn(line);
        if (!Double.isNaN(value)) {
          sum += value;
          found++;
        }
      }
    } catch (NumberFormatException e) {
      throw new IOException("the page has text in place of a number", e);
    }
    if (wanted == null ? found != 1 : found == 0) {
      throw new IOException(
          wanted == null ? "the page is not one number" : "the page has no such metric");
    }
    return (long) sum;
  }

  /** NaN for a line that does not count. */
  private double valueIn(String line) {
    if (wanted == null) {
      return line.isEmpty() ? Double.NaN : (double) Long.parseLong(line);
    }
    Sample sample = line.startsWith(wanted.metric()) ? Sample.parse(line) : null;
    return sample != null && sample.isOf(wanted) ? sample.number() : Double.NaN;
  }
}
