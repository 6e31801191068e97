package fleetwarm.lab.badcache;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.net.HttpCaller;
import fleetwarm.lab.services.Script;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.net.ConnectException;
import java.util.Iterator;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;

/**
 * The start of one {@code serve}, timed from outside from the launch of its process.
 *
 * @param firstCodeMs when its metrics first showed optimized code, compiled locally or installed
 *     from the part of a pack that did arrive
 * @param exitMs from a SIGTERM at that moment, with publishes waiting, to the end of the process
 */
record TimedStart(double firstResponseMs, double firstCodeMs, double exitMs) {
  private static final long LIMIT_NS = 60_000_000_000L;
  private static final long METRICS_EVERY_NS = 10_000_000;
  private static final Pattern HAS_CODE =
      Pattern.compile("(?m)^fleetwarm_instance_(compiled_locally|installed_from_cache)\\w* [1-9]");

  /** Sends the workload's requests one after the other, and checks every response. */
  static TimedStart of(Scratch scratch, ProcessBuilder serve, String address, Workload workload)
      throws IOException, InterruptedException {
    Iterator<String> requests = lines(workload.requests());
    Iterator<String> responses = lines(workload.responses());
    long launchNs = System.nanoTime();
    Process process = scratch.start(serve);
    try {
      String request = requests.next();
      long firstResponseNs = 0;
      long metricsNs = launchNs;
      while (process.isAlive() && System.nanoTime() - launchNs < LIMIT_NS) {
        try {
          check(ask(address, "POST", "/handle", request), responses.next());
        } catch (ConnectException notListeningYet) {
          Thread.sleep(2);
          continue;
        }
        request = requests.next();
        long nowNs = System.nanoTime();
        firstResponseNs = firstResponseNs == 0 ? nowNs - launchNs : firstResponseNs;
        if (nowNs - metricsNs >= METRICS_EVERY_NS) {
          metricsNs = nowNs;
          if (HAS_CODE.matcher(ask(address, "GET", "/metrics", "")).find()) {
            long codeNs = System.nanoTime();
            process.destroy();
            process.waitFor();
            return new TimedStart(
                firstResponseNs / 1e6,
                (codeNs - launchNs) / 1e6,
                (System.nanoTime() - codeNs) / 1e6);
          }
        }
      }
      throw new LabException("the instance ended, or compiled nothing in a minute");
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private static void check(String response, String expected) {
    if (!response.equals(expected)) {
      throw new LabException("wrong answer: '" + response + "', not '" + expected + "'");
    }
  }

  private static Iterator<String> lines(Script script) {
    String text = new String(script.opening(), UTF_8) + new String(script.cycle(), UTF_8);
    return text.lines().toList().iterator();
  }

  /** Throws {@link ConnectException} if nothing listens. */
  private static String ask(String address, String method, String path, String body)
      throws IOException, InterruptedException {
    try {
      String bytes =
          HttpCaller.askOnce(address, method, path, body)
              .get(LIMIT_NS, TimeUnit.NANOSECONDS)
              .body();
      return new String(bytes.getBytes(ISO_8859_1), UTF_8);
    } catch (ExecutionException | TimeoutException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }
}
