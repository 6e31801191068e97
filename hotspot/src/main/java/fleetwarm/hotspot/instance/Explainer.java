package fleetwarm.hotspot.instance;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.Socket;
import fleetwarm.hotspot.fingerprint.Inode;
import fleetwarm.hotspot.role.Role;
import fleetwarm.hotspot.wire.Linux;
import fleetwarm.hotspot.wire.Listener;
import fleetwarm.sharing.cli.ExplainSocket;
import java.io.File;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code fleetwarm explain --pid}, on a socket in the temporary folder that only the
 * service's user can reach. A question is the filter; the answer is text.
 */
final class Explainer implements Runnable {
  /** The socket opens only once the service's own start has had its turn. */
  private static final long DELAY_NS = 3_000_000_000L;

  private static final long RETRY_NS = 500_000_000L;
  private static final int MAX_FILTER_BYTES = 4096;
  private static final int QUESTION_MS = 5_000;

  private final Role role;
  private final Runnable wake;
  private final Queue<Runnable> questions = new ConcurrentLinkedQueue<>();
  private final File path = new File(ExplainSocket.path(Linux.pid(), namespace()));
  private long openNs = System.nanoTime() + DELAY_NS;
  private volatile @Nullable Listener listener;

  Explainer(Role role, Runnable wake) {
    this.role = role;
    this.wake = wake;
  }

  /** On the gate's thread. */
  void work(long nowNs) {
    if (listener == null && nowNs - openNs >= 0) {
      openNs = nowNs + DELAY_NS;
      open();
    }
    for (Runnable question = questions.poll(); question != null; question = questions.poll()) {
      question.run();
    }
  }

  /** On the gate's thread. */
  void close() {
    Listener open = listener;
    if (open != null) {
      listener = null;
      open.close();
      remove();
    }
  }

  private void open() {
    remove(); // Of an earlier process with this number.
    try {
      listener = Listener.inNewFolder(path.getPath());
      Thread thread = new Thread(this, "fleetwarm-explain");
      thread.setDaemon(true);
      thread.start();
    } catch (IOException notNow) {
      // The service needs no explanations. The command says that nobody answers.
    }
  }

  private void remove() {
    if (Inode.isOwnFolder(path.getParentFile())) {
      path.delete();
      path.getParentFile().delete();
    }
  }

  private static long namespace() {
    Inode namespace = Inode.of(new File(ExplainSocket.NAMESPACE));
    return namespace == null ? ExplainSocket.HOST : namespace.number;
  }

  /** The socket's thread. */
  @Override
  public void run() {
    for (Listener open = listener; open != null; open = listener) {
      try {
        answer(open.accept());
      } catch (IOException | OutOfMemoryError e) {
        // The service has run out of descriptors or of heap for now, or the JVM exits.
        var unused = Thread.interrupted();
        LockSupport.parkNanos(RETRY_NS);
      }
    }
  }

  private void answer(Socket client) {
    try {
      Question question = new Question(readFilter(client));
      questions.add(question);
      wake.run();
      question.done.await();
      if (question.answer != null) {
        client.write(question.answer.getBytes(UTF_8));
      }
    } catch (IOException | InterruptedException e) {
      // The one who asked sees the connection end.
    } finally {
      client.close();
    }
  }

  private final class Question implements Runnable {
    final CountDownLatch done = new CountDownLatch(1);
    final String filter;
    @Nullable String answer;

    Question(String filter) {
      this.filter = filter;
    }

    @Override
    public void run() {
      try {
        answer = role.explain(filter);
      } catch (RuntimeException | Error e) {
        // A question must not end the gate's work.
      } finally {
        done.countDown();
      }
    }
  }

  private static String readFilter(Socket client) throws IOException {
    byte[] filter = new byte[MAX_FILTER_BYTES];
    int filled = 0;
    for (int count = 0; count >= 0 && (filled += count) < filter.length; ) {
      count = client.read(filter, filled, filter.length - filled, QUESTION_MS);
    }
    return new String(filter, 0, filled, UTF_8);
  }
}
