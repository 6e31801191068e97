package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.SegmentReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Fetches variants that the pack left out, one routine at a time, on a thread that exists while
 * there are any to fetch. A request that fails is not repeated: the routine is being compiled.
 */
final class VariantFetcher implements Runnable {
  private static final int MAX_QUEUED = 4_096;
  private static final int VARIANTS = 16;

  private final CacheClient.Config config;
  private final Meters meters;
  private final Inbox inbox;
  private final SegmentReader reader;
  private final Links links;
  private final Fetcher fetcher;
  private final Queue<String> routines = new ArrayDeque<>();
  private boolean hasThread;
  private boolean closed;

  VariantFetcher(CacheClient.Config config, Network network, SharedState shared) {
    this.config = config;
    this.meters = network.meters;
    this.inbox = shared.inbox;
    this.reader = new SegmentReader(config.fingerprint(), shared.catalog, shared.budgetBytes);
    this.links = Links.shuffled(network);
    this.fetcher = new Fetcher(links, 0);
  }

  synchronized void request(String routine) {
    if (closed
        || meters.away
        || routines.size() == MAX_QUEUED
        || routine.length() > Limits.ROUTINE_CHARS) {
      return;
    }
    routines.add(routine);
    try {
      if (!hasThread) {
        Threads.start("variants", this);
        hasThread = true;
      }
    } catch (OutOfMemoryError noThread) {
      meters.failures.incrementAndGet(); // The next request tries again, for this one too.
    }
  }

  synchronized void close() {
    closed = true;
    links.close();
  }

  @Override
  public void run() {
    for (String routine = next(); routine != null; routine = next()) {
      try {
        fetch(routine);
      } catch (InterruptedException notForUs) {
        request(routine);
      } catch (Throwable fullHeap) {
        // The routine is being compiled.
      }
    }
  }

  private synchronized @Nullable String next() {
    if (closed || meters.away) {
      routines.clear();
    }
    hasThread = !routines.isEmpty();
    return routines.poll();
  }

  private void fetch(String routine) throws InterruptedException {
    Request request =
        new Request.FetchRoutine(config.fingerprint(), routine, config.cohort(), VARIANTS);
    try {
      Answer.Found found = fetcher.fetch(request, Answer.Found.class, Clock.after(Patience.MAX_MS));
      inbox.deliver(found.toReceived(config.fingerprint(), reader));
      inbox.leave(reader.takeLeft());
    } catch (IOException nobodyAnswered) {
      // The routine is being compiled.
    } catch (MalformedException e) {
      meters.malformed.incrementAndGet();
      fetcher.moveOn();
    } catch (RuntimeException | Error e) {
      inbox.failed("fetching variants", e);
    }
  }
}
