package fleetwarm.lab.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * One direction of a connection between two machines, at the rate and with the delay of their
 * links. Across a partition it holds the bytes back, as TCP would until the partition ends.
 */
public final class Pipe {
  private static final int BUFFER_BYTES = 64 << 10;

  private static final int BUFFERS_UNDER_WAY = 64;
  private static final int POLL_MS = 20;

  /** No bytes are the end. */
  private record Packet(byte[] bytes, long dueNs) {}

  private final BlockingQueue<Packet> underWay = new LinkedBlockingQueue<>(BUFFERS_UNDER_WAY);
  private final Socket source;
  private final Socket sink;
  private final Endpoint from;
  private final Endpoint to;

  public Pipe(Socket source, Endpoint from, Socket sink, Endpoint to) {
    this.source = source;
    this.from = from;
    this.sink = sink;
    this.to = to;
  }

  /** Runs on two threads until the source ends, and then closes the sink. */
  public void start(Executor threads) {
    threads.execute(() -> untilInterrupted(this::read));
    threads.execute(() -> untilInterrupted(this::write));
  }

  private interface Loop {
    void run() throws InterruptedException;
  }

  private static void untilInterrupted(Loop loop) {
    try {
      loop.run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void read() throws InterruptedException {
    byte[] buffer = new byte[BUFFER_BYTES];
    int count;
    do {
      try {
        int wanted = Math.min(from.mostAtOnce(BUFFER_BYTES), to.mostAtOnce(BUFFER_BYTES));
        count = Math.max(0, source.getInputStream().read(buffer, 0, wanted));
      } catch (IOException reset) {
        count = 0;
      }
      NANOSECONDS.sleep(Math.max(from.book(count), to.book(count)));
      long dueNs = System.nanoTime() + MILLISECONDS.toNanos((long) from.delayMs + to.delayMs);
      underWay.put(new Packet(Arrays.copyOf(buffer, count), dueNs));
    } while (count > 0);
  }

  private void write() throws InterruptedException {
    Packet packet;
    do {
      packet = underWay.take();
      NANOSECONDS.sleep(packet.dueNs() - System.nanoTime());
      while (!from.reaches(to)) {
        Thread.sleep(POLL_MS);
      }
      try {
        sink.getOutputStream().write(packet.bytes());
      } catch (IOException gone) {
        close(source);
      }
    } while (packet.bytes().length > 0);
    close(sink);
  }

  public static void close(AutoCloseable socket) {
    try {
      socket.close();
    } catch (Exception e) {
      // It is of no more use either way.
    }
  }
}
