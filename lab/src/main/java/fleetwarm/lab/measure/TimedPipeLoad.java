package fleetwarm.lab.measure;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.services.Script;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes lines on a timetable, which begins once one request ahead of it has been answered. A
 * request that an earlier one holds up is timed from when it was due.
 */
final class TimedPipeLoad extends PipeLoad {
  private static final int POLL_MS = 100;

  private final Script requests;
  private final double gapNs;
  private final double[] latenciesMs;
  private final CountDownLatch ready = new CountDownLatch(1);
  private long readyNs;

  /** The request whose answer comes next. The one ahead of the timetable is -1. */
  private volatile int next = -1;

  TimedPipeLoad(Script requests, Answers answers, Timetable timetable) {
    super(requests, answers);
    this.requests = requests;
    gapNs = 1e9 / timetable.requestsASecond();
    latenciesMs = new double[(int) (timetable.requestsASecond() * timetable.seconds())];
  }

  @Override
  long send(Process process) throws IOException, InterruptedException {
    Iterator<String> lines = requests.lines();
    try (OutputStream input = process.getOutputStream()) {
      write(input, lines.next());
      while (!ready.await(POLL_MS, TimeUnit.MILLISECONDS)) {
        if (!process.isAlive()) {
          return 1;
        }
      }
      for (int request = 0; request < latenciesMs.length; request++) {
        while (System.nanoTime() < dueNs(request)) {
          LockSupport.parkNanos(dueNs(request) - System.nanoTime());
        }
        write(input, lines.next());
      }
    }
    return 1L + latenciesMs.length;
  }

  @Override
  void hear(int answers) {
    long nowNs = System.nanoTime();
    int end = next + answers;
    for (int request = next; request < Math.min(end, latenciesMs.length); request++) {
      if (request < 0) {
        readyNs = nowNs;
        ready.countDown();
      } else {
        latenciesMs[request] = (nowNs - dueNs(request)) / 1e6;
      }
    }
    next = end;
  }

  @Override
  boolean hasSentAll() {
    return next >= latenciesMs.length;
  }

  @Override
  double[] latenciesMs() {
    return latenciesMs.clone();
  }

  private long dueNs(int request) {
    return readyNs + (long) (request * gapNs);
  }

  private static void write(OutputStream input, String line) throws IOException {
    input.write((line + "\n").getBytes(UTF_8));
    input.flush();
  }
}
