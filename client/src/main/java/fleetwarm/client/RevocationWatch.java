package fleetwarm.client;

import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Request;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks whether the build has been revoked while the {@link Follower} reads a long answer, whose
 * head can no longer tell. Its thread exists only meanwhile.
 */
final class RevocationWatch implements Runnable {
  private static final int INTERVAL_MS = 1_000;
  private static final int EARLY_MS = 200;
  private static final int ANSWER_MS = 3_000;

  private final CacheClient.Config config;
  private final Network network;
  private final Desk desk;
  private long dueNs = Clock.after(INTERVAL_MS);
  private volatile long answerNs;
  private volatile @Nullable Links links;
  private volatile boolean closed;

  /** Make one as the answer begins. */
  RevocationWatch(CacheClient.Config config, Network network, Desk desk) {
    this.config = config;
    this.network = network;
    this.desk = desk;
  }

  /** For when {@link #answerNs} is needed. */
  void startEarly() {
    dueNs = Clock.after(EARLY_MS);
  }

  /** How long its last answer took, which shows how busy the nodes are, or else 0. */
  long answerNs() {
    return answerNs;
  }

  /** The follower calls this often while it reads. */
  void startIfDue() {
    if (links == null && Clock.msUntil(dueNs) == 0) {
      links = Links.shuffled(network);
      try {
        Threads.start("revocations", this);
      } catch (OutOfMemoryError noThread) {
        network.meters.failures.incrementAndGet(); // The next answer tells.
      }
    }
  }

  void close() {
    closed = true;
    Links open = links;
    if (open != null) {
      open.close();
    }
  }

  @Override
  public void run() {
    for (Fetcher fetcher = null; !closed; Threads.sleep(INTERVAL_MS)) {
      try {
        fetcher = fetcher != null ? fetcher : new Fetcher(Objects.requireNonNull(links), 0);
        Request request =
            new Request.Follow(
                config.fingerprint(),
                config.cohort(),
                Cursor.lookingBack(0, 0),
                0,
                desk.warmth.state());
        long startNs = System.nanoTime();
        Answer.Segments head =
            fetcher.fetch(request, Answer.Segments.class, Clock.after(ANSWER_MS));
        answerNs = System.nanoTime() - startNs;
        if (!closed) {
          desk.hear(head);
        }
      } catch (Throwable anyFailure) {
        // The follower tells of a cache or a heap that is in trouble.
      }
    }
  }
}
