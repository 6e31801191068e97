package fleetwarm.sharing.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads a service's own count of its requests, once or until that is high enough. It is a child of
 * the instance, which keeps HTTP and TLS out of the service's JVM.
 */
public final class RequestCounter {
  private static final int POLL_MS = 1_000;
  private static final int PATIENCE_MS = 10_000;
  private static final int MOST_BYTES = 4 << 20;

  /** A service that boots does not answer, nor have its metric before the first request. */
  private static final int SILENT_POLLS = 60;

  private static final String PAIR = "\\w+\\s*=\\s*\"(?:[^\"\\\\]|\\\\.)*+\"";
  private static final Pattern LABEL = Pattern.compile(PAIR);
  private static final String METRIC = "([\\w:]*+)\\s*+(\\{\\s*(?:" + PAIR + "\\s*,?\\s*)*+}|)";
  private static final Pattern SAMPLE = Pattern.compile("\\s*+" + METRIC + "\\s*+([^\\s{]+).*");

  private final URL page;
  private final String metric;
  private final List<String> labels;

  /** Takes {@code URL}, {@code URL#METRIC} or {@code URL#METRIC{LABEL="VALUE",...}}. */
  RequestCounter(String counter) throws IOException {
    String[] parts = counter.split("#", 2);
    page = URI.create(parts[0]).toURL();
    Matcher wanted = Pattern.compile(METRIC).matcher(parts.length == 1 ? "" : parts[1]);
    if (!wanted.matches()) {
      throw new IOException("after the # comes NAME or NAME{LABEL=\"VALUE\"}, not " + parts[1]);
    }
    metric = wanted.group(1);
    labels = labelsIn(wanted.group(2));
  }

  /** Takes the counter. If nothing follows, it prints the count, or nothing if there is none. */
  public static void main(String[] words) throws InterruptedException {
    if (words.length > 1) {
      awaitAndExit(words);
    }
    try {
      RequestCounter counter = new RequestCounter(words[0]);
      System.out.println((long) counter.countIn(counter.fetch()));
    } catch (IOException | IllegalArgumentException noCount) {
      System.exit(1);
    }
  }

  /**
   * Takes the counter, the count and the seeder's pid. Its status is 0 at that count, and 1 if it
   * is orphaned. It prints the status too, for a seeder that ignores SIGCHLD.
   */
  private static void awaitAndExit(String[] words) throws InterruptedException {
    int status;
    try {
      RequestCounter counter = new RequestCounter(words[0]);
      status = counter.await(Long.parseLong(words[1]), Long.parseLong(words[2])) ? 0 : 1;
    } catch (IOException | IllegalArgumentException e) {
      System.err.println("fleetwarm: --counter is wrong: " + e.getMessage());
      status = 2;
    }
    System.out.println(status);
    System.exit(status);
  }

  private boolean await(long requests, long seeder) throws InterruptedException {
    for (int failures = 0; isChildOf(seeder); Thread.sleep(POLL_MS)) {
      try {
        if (countIn(fetch()) >= (double) requests) {
          return true;
        }
      } catch (IOException | NumberFormatException e) {
        if (++failures == SILENT_POLLS) {
          System.err.println("fleetwarm: --counter gives no count so far: " + e);
        }
      }
    }
    return false;
  }

  private static boolean isChildOf(long pid) {
    return ProcessHandle.current().parent().filter(parent -> parent.pid() == pid).isPresent();
  }

  private String fetch() throws IOException {
    URLConnection connection = page.openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(PATIENCE_MS);
    connection.setReadTimeout(PATIENCE_MS);
    connection.setRequestProperty("Accept", "text/plain");
    try (InputStream in = connection.getInputStream()) {
      byte[] bytes = in.readNBytes(MOST_BYTES);
      if (in.read() >= 0) {
        throw new IOException("the page has over 4 MiB");
      }
      return new String(bytes, UTF_8);
    }
  }

  /** The page is a number, or has samples in Prometheus's text format, of which this is the sum. */
  double countIn(String text) throws IOException {
    if (metric.isEmpty()) {
      return (double) Long.parseLong(text.strip());
    }
    return text.lines()
        .map(SAMPLE::matcher)
        .filter(sample -> sample.matches() && sample.group(1).equals(metric))
        .filter(sample -> labelsIn(sample.group(2)).containsAll(labels))
        .map(sample -> Double.valueOf(sample.group(3)))
        .filter(value -> !value.isNaN())
        .reduce(Double::sum)
        .orElseThrow(() -> new IOException("the page has no such metric"));
  }

  private static List<String> labelsIn(String braces) {
    return LABEL
        .matcher(braces)
        .results()
        .map(label -> label.group().replaceFirst("\\s*=\\s*", "="))
        .toList();
  }
}
