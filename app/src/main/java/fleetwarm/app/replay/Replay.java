package fleetwarm.app.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.app.requests.Handler;
import fleetwarm.app.requests.RequestLoop;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers each line of the input with a line of output.
 *
 * <p>While input is waiting the guest thread reads it itself. A read that might block goes to a
 * second thread, which leaves the guest thread free to install code that arrives meanwhile.
 */
public final class Replay implements RequestLoop {
  private static final int PIECE_CHARS = 64 << 10;

  private final InputStream in;
  private final PrintStream out;

  /** The reader thread's while {@code reading} is set, otherwise the guest thread's. */
  private final Lines lines = new Lines();

  private volatile boolean stopping;
  private @Nullable Reader reader;

  // Guarded by this.
  private boolean reading;
  private boolean woken;
  private @Nullable IOException readFailure;

  public Replay(InputStream in, PrintStream out) {
    this.in = in;
    this.out = out;
  }

  @Override
  public void run(Handler handler) throws IOException, InterruptedException {
    while (!stopping) {
      String request = lines.next();
      if (request != null) {
        handler.work();
        writeLine(answer(handler, request));
      } else if (out.checkError()) { // Which also flushes.
        throw new IOException("cannot write to standard output: it is closed, or its disk is full");
      } else if (lines.ended()) {
        return;
      } else if (in.available() > 0) {
        lines.fill(in);
      } else {
        workUntilInput(handler);
      }
    }
  }

  /**
   * Not println, whose writer and encoder are a tenth of a short request. In pieces, as the heap
   * may have no room for a second copy.
   */
  private void writeLine(String line) {
    for (int from = 0; from < line.length(); ) {
      int to = from + Math.min(PIECE_CHARS, line.length() - from);
      if (to < line.length() && Character.isHighSurrogate(line.charAt(to - 1))) {
        to--;
      }
      byte[] piece = line.substring(from, to).getBytes(UTF_8);
      out.write(piece, 0, piece.length);
      from = to;
    }
    out.write('\n');
  }

  private static String answer(Handler handler, String request) {
    try {
      return handler.handle(request);
    } catch (Handler.Failure failure) {
      return failure.response;
    }
  }

  @Override
  public synchronized void wake() {
    woken = true;
    notifyAll();
  }

  @Override
  public void stop() {
    stopping = true;
    wake();
  }

  private void workUntilInput(Handler handler) throws IOException, InterruptedException {
    startReading();
    while (stillReading(handler.work())) {}
  }

  private synchronized void startReading() {
    if (reader == null) {
      reader = new Reader();
      reader.start();
    }
    reading = true;
    notifyAll();
  }

  /** Unless there is work to do, waits for input or for new work. */
  private synchronized boolean stillReading(boolean workWaits)
      throws IOException, InterruptedException {
    while (reading && !workWaits && !woken) {
      wait();
    }
    woken = false;
    if (readFailure != null) {
      throw readFailure;
    }
    return reading && !stopping;
  }

  private synchronized void awaitTurnToRead() throws InterruptedException {
    while (!reading) {
      wait();
    }
  }

  private synchronized void endReading(@Nullable IOException failure) {
    readFailure = failure;
    reading = false;
    notifyAll();
  }

  private final class Reader extends Thread {
    Reader() {
      super("fleetwarm-input");
      setDaemon(true);
    }

    @Override
    public void run() {
      try {
        while (true) {
          awaitTurnToRead();
          lines.fill(in);
          endReading(null);
        }
      } catch (IOException e) {
        endReading(e);
      } catch (InterruptedException | OutOfMemoryError e) {
        endReading(new IOException("cannot read standard input: " + e, e));
      }
    }
  }
}
