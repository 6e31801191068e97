package fleetwarm.hotspot.instance;

import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Standard error, for threads that must go on when nobody reads it. A thread of its own does the
 * writing, and lives only while there is text. Lines that find 64 KB waiting are lost.
 */
final class Log extends OutputStream implements Runnable {
  private static final int PATIENCE_MS = 1_000;
  private static final int MOST_WAITING_BYTES = 64 << 10;

  /** Not System.err, which the service may replace, lock or send to its logger. */
  private final OutputStream out = new FileOutputStream(FileDescriptor.err);

  private final ByteArrayOutputStream waiting = new ByteArrayOutputStream();
  private final OwnThreads threads;
  private boolean hasWriter;

  Log(OwnThreads threads) {
    this.threads = threads;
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
      writer = threads.newThread("log", this);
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
