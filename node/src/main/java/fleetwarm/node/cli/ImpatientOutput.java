package fleetwarm.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A log whose reader cannot hold up its writers. A write waits a moment for its turn. While one is
 * overdue, later ones queue without waiting, and those past the queue's end are counted and lost.
 */
final class ImpatientOutput extends OutputStream {
  static final int QUEUED_WRITES = 1_000;
  private static final long PATIENCE_MS = 500;

  private final PrintStream target;
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          MILLISECONDS,
          new ArrayBlockingQueue<>(QUEUED_WRITES),
          new DefaultThreadFactory("log", true));
  private @Nullable Future<?> last;
  private long lost;

  ImpatientOutput(PrintStream target) {
    this.target = target;
    writer.execute(() -> {}); // A failing process may be unable to start the thread.
  }

  static ImpatientOutput replaceStandardError() {
    ImpatientOutput output = new ImpatientOutput(System.err);
    System.setErr(new PrintStream(output, true, UTF_8));
    return output;
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int from, int length) {
    byte[] copy = Arrays.copyOfRange(bytes, from, from + length);
    boolean isBehind = last != null && !last.isDone();
    long lostBefore = lost;
    try {
      last = writer.submit(() -> pass(lostBefore, copy));
      lost = 0;
    } catch (RejectedExecutionException full) {
      lost++;
    }
    if (!isBehind) {
      drain(PATIENCE_MS);
    }
  }

  private void pass(long lostBefore, byte[] bytes) {
    if (lostBefore > 0) {
      target.println("fleetwarm: lost " + lostBefore + " lines, as nobody read this log");
    }
    target.write(bytes, 0, bytes.length);
    target.flush();
  }

  /** Waits until all has been written, but no longer than that. */
  synchronized void drain(long patienceMs) {
    try {
      if (last != null) {
        last.get(patienceMs, MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException unwritten) {
      // There is nowhere to say so.
    }
  }
}
