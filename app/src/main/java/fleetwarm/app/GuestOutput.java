package fleetwarm.app;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;

/**
 * The process's standard output and error. Output is buffered for speed, yet never held back for
 * long: it goes out some 10 ms after it was printed, and ahead of any later error output.
 */
final class GuestOutput {
  private static final long DELAY_MS = 10;

  private final Buffer buffer = new Buffer();
  final PrintStream out;
  final PrintStream err;

  GuestOutput(Charset outEncoding, Charset errEncoding) {
    out = new PrintStream(buffer, false, outEncoding);
    err = new PrintStream(new Errors(), true, errEncoding);
  }

  /** Flushes, but gives up after {@code limitMs} if nobody is reading the output. */
  void flushWithin(long limitMs) throws InterruptedException {
    Thread flushing =
        new Thread("fleetwarm-last-output") {
          @Override
          public void run() {
            buffer.flushQuietly();
          }
        };
    flushing.start();
    flushing.join(limitMs);
  }

  private static final class Buffer extends BufferedOutputStream {
    private boolean flusherStarted;
    private boolean flushDue;

    Buffer() {
      super(new FileOutputStream(FileDescriptor.out), 64 << 10);
    }

    @Override
    public synchronized void write(int oneByte) throws IOException {
      super.write(oneByte);
      flushSoon();
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
      super.write(bytes, offset, length);
      flushSoon();
    }

    private void flushSoon() {
      if (flushDue) {
        return;
      }
      flushDue = true;
      notifyAll();
      if (!flusherStarted) {
        flusherStarted = true;
        new Flusher().start();
      }
    }

    synchronized void flushQuietly() {
      try {
        flush();
      } catch (IOException e) {
        // The bytes stay in the buffer, so the guest thread meets the same failure.
      }
    }

    private synchronized void flushWhenDue() throws InterruptedException {
      while (true) {
        while (!flushDue) {
          wait();
        }
        wait(DELAY_MS);
        flushDue = false;
        flushQuietly();
      }
    }

    private final class Flusher extends Thread {
      Flusher() {
        super("fleetwarm-output");
        setDaemon(true);
      }

      @Override
      public void run() {
        try {
          flushWhenDue();
        } catch (InterruptedException e) {
          interrupt();
        }
      }
    }
  }

  private final class Errors extends OutputStream {
    private final OutputStream stream = new FileOutputStream(FileDescriptor.err);

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      buffer.flushQuietly();
      stream.write(bytes, offset, length);
    }
  }
}
