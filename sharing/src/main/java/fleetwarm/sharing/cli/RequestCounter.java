package fleetwarm.sharing.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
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

  /**
   * Takes the counter, and maybe a count to wait for. It ends as soon as its input does, which is
   * when the instance ends: whoever reads their common standard error waits for both.
   */
  public static void main(String[] words) throws IOException, InterruptedException {
    int status;
    // The JVM's exit would wait for a thread that still reads.
    try (FileChannel input = new FileInputStream(FileDescriptor.in).getChannel()) {
      Thread watch = new Thread(() -> haltAtEndOf(input));
      watch.setDaemon(true);
      watch.start();
      status = words.length > 1 ? await(words[0], words[1]) : print(words[0]);
    }
    System.exit(status);
  }

  private static void haltAtEndOf(FileChannel input) {
    try {
      input.read(ByteBuffer.allocate(1));
      Runtime.getRuntime().halt(1);
    } catch (IOException closed) {
      // The work is done.
    }
  }

  /** Prints the count, or nothing if there is none. */
  private static int print(String counter) {
    try {
      System.out.println((long) new RequestCounter(counter).count());
      return 0;
    } catch (IOException | IllegalArgumentException noCount) {
      return 1;
    }
  }

  /** Gives the status 0 at that count. It prints that too, for a seeder that ignores SIGCHLD. */
  private static int await(String counter, String requests) throws InterruptedException {
    int status = 0;
    try {
      new RequestCounter(counter).await(Long.parseLong(requests));
    } catch (IOException | IllegalArgumentException e) {
      System.err.println("fleetwarm: --counter is wrong: " + e.getMessage());
      status = 2;
    }
    System.out.println(status);
    return status;
  }

  private void await(long requests) throws InterruptedException {
    for (int failures = 0; ; Thread.sleep(POLL_MS)) {
      try {
        if (count() >= (double) requests) {
          return;
        }
      } catch (IOException | NumberFormatException e) {
        if (++failures == SILENT_POLLS) {
          System.err.println("fleetwarm: --counter gives no count so far: " + e);
        }
      }
    }
  }

  private double count() throws IOException {
    URLConnection connection = page.openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(PATIENCE_MS);
    connection.setReadTimeout(PATIENCE_MS);
    connection.setRequestProperty("Accept", "text/plain");
    try (InputStream in = connection.getInputStream()) {
      byte[] bytes = in.readNBytes(MOST_BYTES);
      if (in.read() >= 0) {
        throw new IOException("the page has over 4 MiB");
      }
      return countIn(new String(bytes, UTF_8));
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
