package fleetwarm.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.concurrent.ThreadFactory;

/**
 * A stream for threads that must go on when nobody reads it. A thread of its own does the writing,
 * and lives only while there is text. Lines that find 64 KB waiting are lost.
 */
public final class Log extends OutputStream implements Runnable {
  private static final int PATIENCE_MS = 1_000;
  private static final int MOST_WAITING_BYTES = 64 << 10;

  private final OutputStream out;
  private final ByteArrayOutputStream waiting = new ByteArrayOutputStream();
  private final ThreadFactory threads;
  private boolean hasWriter;

  private Log(OutputStream out, ThreadFactory threads) {
    this.out = out;
    this.threads = threads;
  }

  public static PrintStream over(OutputStream out) {
    return over(out, new Writers());
  }

  public static PrintStream over(OutputStream out, ThreadFactory threads) {
    return new PrintStream(new Log(out, threads), true, UTF_8);
  }

  private static final class Writers implements ThreadFactory {
    @Override
    public Thread newThread(Runnable body) {
      Thread thread = new Thread(body, "fleetwarm-log");
      thread.setDaemon(true);
      return thread;
    }
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  /** Waits a moment for the text to be written, unless earlier text is still stuck. */
  @Override
  public void write(byte[] bytes, int offset, int length) {
    Thread writer;
    synchronized (waiting) {
      if (waiting.size() < MOST_WAITING_BYTES) {
        waiting.write(bytes, offset, length);
      }
      if (hasWriter) {
        return;
      }
      writer = threads.newThread(this);
      hasWriter = true;
    }
    try {
      writer.start();
      writer.join(PATIENCE_MS);
    } catch (OutOfMemoryError noThread) {
      run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void run() {
    try {
      for (byte[] text = take(); text.length > 0; text = take()) {
        out.write(text);
        out.flush();
      }
    } catch (IOException | OutOfMemoryError unwritten) {
      synchronized (waiting) {
        hasWriter = false;
      }
    }
  }

  private byte[] take() {
    synchronized (waiting) {
      byte[] text = waiting.toByteArray();
      waiting.reset();
      hasWriter = text.length > 0;
      return text;
    }
  }
}
