package fleetwarm.lab.measure;

import fleetwarm.lab.services.Script;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Keeps an instance's input full of requests, in whole lines, until it is told to stop. */
final class Feeder {
  private static final int BUSY_BYTES = 16 * 1024;
  private static final int TRICKLE_BYTES = 1024;
  private static final int TRICKLE_PAUSE_MS = 250;

  private final Script requests;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private volatile boolean busy = true;
  private volatile boolean lastCycle;
  private volatile boolean sentAll;
  private long sent;

  Feeder(Script requests) {
    this.requests = requests;
  }

  /** Returns the number of requests that it wrote. */
  long feed(OutputStream input) throws IOException, InterruptedException {
    try (input) {
      for (byte[] part = requests.opening(); isOn(); part = requests.cycle()) {
        feedPart(input, part);
        if (lastCycle) {
          sentAll = true;
          stopped.await();
        }
      }
    }
    return sent;
  }

  /** From now on it sends only about a hundred requests a second. */
  void ease() {
    busy = false;
  }

  /** It leaves the input open after that cycle, until {@link #stop}. */
  void endWithCycle() {
    lastCycle = true;
  }

  boolean hasSentAll() {
    return sentAll;
  }

  void stop() {
    stopped.countDown();
  }

  private void feedPart(OutputStream input, byte[] lines) throws IOException, InterruptedException {
    for (int from = 0; from < lines.length && isOn(); ) {
      int to = Math.min(lines.length, from + (busy ? BUSY_BYTES : TRICKLE_BYTES));
      while (lines[to - 1] != '\n') {
        to++;
      }
      input.write(lines, from, to - from);
      input.flush();
      sent += Script.countLines(lines, from, to);
      from = to;
      if (!busy && stopped.await(TRICKLE_PAUSE_MS, TimeUnit.MILLISECONDS)) {
        return;
      }
    }
  }

  private boolean isOn() {
    return stopped.getCount() > 0;
  }
}
