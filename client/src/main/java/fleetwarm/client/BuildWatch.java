package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.SealException;
import java.io.IOException;

/**
 * Follows a build's revocations and purges without taking its entries, for a process that has those
 * already. {@code revoke} counts that process as an instance. One thread asks, and any may close.
 */
public final class BuildWatch implements AutoCloseable {
  /** Takes each answer. */
  public interface Listener {
    void hear(boolean isRevoked, PurgeCount purges);
  }

  private static final int ANSWER_MS = 3_000;

  /** Nodes answer at once for a revoked build. */
  private static final int GAP_MS = 1_000;

  /** Each try with a full heap costs the service its collections. */
  private static final int FULL_HEAP_MS = 30_000;

  private final CacheClient.Config config;
  private final String state;
  private final Network network;
  private final Links links;
  private int node;

  /** The state is what {@code revoke} prints of this process. */
  public BuildWatch(CacheClient.Config config, String state) {
    this.config = config;
    this.state = state;
    network = new Network(config.addresses(), config.key(), config.approach());
    links = Links.shuffled(network);
  }

  /** Throws if no node answers soon. */
  public void askOnce(Listener listener) throws IOException, InterruptedException {
    try {
      ask(0, listener);
    } catch (IOException e) {
      if (!links.hasSplitName()) {
        throw e;
      }
      ask(0, listener);
    }
  }

  /** Asks until it is closed. */
  public void follow(Listener listener) {
    for (int waitMs = 0; !network.isClosed(); ) {
      long nextNs = Clock.after(GAP_MS);
      try {
        ask(waitMs, listener);
        waitMs = Heartbeat.LONGEST_WAIT_MS;
      } catch (IOException | InterruptedException noAnswer) {
        waitMs = 0;
      } catch (OutOfMemoryError fullHeap) {
        nextNs = Clock.after(FULL_HEAP_MS);
      }
      Threads.sleep(Clock.msUntil(nextNs));
    }
  }

  private void ask(int waitMs, Listener listener) throws IOException, InterruptedException {
    // Slow to load, and not to be mistaken for a node's silence.
    network.sealer();
    Sockets.current();
    links.renew();
    Race race = new Race(links.all(), node++, links.size(), Clock.after(ANSWER_MS));
    if (waitMs > 0) {
      var unused = race.startOnKeptConnection(request(waitMs), 2 * Heartbeat.INTERVAL_MS);
    }
    Call call = race.run(request(0), Answer.Segments.class);
    try {
      Answer.Segments head =
          new Download(call, new Pace(links.size()), Clock.after(ANSWER_MS))
              .answer(Answer.Segments.class);
      node = call.link.index;
      if (head.nonces().isEmpty()) {
        call.release(); // A node sees this process end only on a connection that is still open.
      }
      listener.hear(head.isRevoked(), call.counted(head));
    } catch (MalformedException | SealException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      call.abort(); // Closes the connection, unless the whole answer was read.
    }
  }

  private Request request(int waitMs) {
    return new Request.Follow(
        config.fingerprint(), config.cohort(), Cursor.lookingBack(0, 0), waitMs, state);
  }

  @Override
  public void close() {
    network.close();
  }
}
