package fleetwarm.client;

import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * The thread that sends publishes and reports to all nodes. One attempt runs at a time, and what
 * arrives meanwhile makes the next batch. Any thread may call it.
 */
final class Publisher implements Runnable {
  private static final int MAX_BATCH = 256;
  private static final int FLUSH_SILENCE_MS = 200;
  private static final int FLUSH_MS = 5_000;
  private static final int IDLE_CHECK_MS = 1_000;

  /** Reports wait so long for company, which also keeps them out of an instance's start. */
  private static final int REPORT_DELAY_MS = 3_000;

  private final CacheClient.Config config;
  private final Meters meters;
  private final List<Link> links;
  private final Outbox outbox = new Outbox();
  private final Backoff backoff = new Backoff();
  private List<Request.Outcome> outcomes = new ArrayList<>();
  private long epoch;
  private long reportNs;
  private long retryNs = System.nanoTime();
  private int batchLimit = MAX_BATCH;
  private boolean started;
  private boolean closing;
  private boolean ended;

  Publisher(CacheClient.Config config, Network network) {
    this.config = config;
    this.meters = network.meters;
    this.links = network.newLinks();
  }

  synchronized void add(Publication publication) {
    if (closing) {
      publication.end(Publication.State.ABANDONED, 0);
    } else if (outbox.add(publication)) {
      wake();
    } else {
      publication.end(Publication.State.REFUSED, 0);
    }
  }

  synchronized void report(Request.Outcome outcome) {
    if (closing || outcomes.size() == Limits.REPORT_OUTCOMES) {
      return;
    }
    outcomes.add(outcome);
    if (outcomes.size() == 1) {
      reportNs = Clock.after(REPORT_DELAY_MS);
      wake();
    }
  }

  /** Sends what is queued, until an attempt fails, the cache falls silent or the time is up. */
  synchronized void close() {
    long deadlineNs = Clock.after(FLUSH_MS);
    long graceNs = Clock.after(FLUSH_SILENCE_MS);
    closing = true;
    notifyAll();
    try {
      while (started && !ended && Clock.msUntil(deadlineNs) > 0) {
        if (Clock.msUntil(graceNs) == 0 && silent()) {
          break;
        }
        wait(5);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    ended = true;
    outbox.abandonAll();
    for (Link link : links) {
      link.close();
    }
  }

  @Override
  public void run() {
    try {
      while (awaitWork()) {
        sendBatch();
        sendReport();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      markEnded();
    }
  }

  private void wake() {
    if (!started) {
      Network.startThread("publisher", this);
      started = true;
    }
    notifyAll();
  }

  private synchronized boolean awaitWork() throws InterruptedException {
    while (!closing) {
      int waitMs = IDLE_CHECK_MS;
      waitMs = outbox.isEmpty() ? waitMs : Math.min(waitMs, Clock.msUntil(retryNs));
      waitMs = outcomes.isEmpty() ? waitMs : Math.min(waitMs, Clock.msUntil(reportNs));
      if (waitMs == 0) {
        return true;
      }
      wait(waitMs);
      for (Link link : links) {
        link.abortIfOverdue();
      }
    }
    return !ended && !(outbox.isEmpty() && outcomes.isEmpty());
  }

  private void sendBatch() throws InterruptedException {
    Outbox.Batch batch;
    boolean lastTry;
    synchronized (this) {
      lastTry = closing;
      if (!closing && Clock.msUntil(retryNs) > 0) {
        return;
      }
      batch = outbox.nextBatch(batchLimit);
    }
    if (batch.entries().isEmpty()) {
      return;
    }
    PublishAttempt attempt = attempt(batch);
    PublishAttempt.State state = attempt.state();
    epoch = attempt.epoch();
    if (state == PublishAttempt.State.OTHER_EPOCH) {
      return;
    }
    boolean saved = state == PublishAttempt.State.SAVED;
    if (saved || state == PublishAttempt.State.REFUSED) {
      for (Publication publication : batch.publications()) {
        publication.end(
            saved ? Publication.State.SAVED : Publication.State.REFUSED, attempt.epoch());
      }
    }
    if (saved) {
      backoff.reset();
      batchLimit = Math.min(2 * batchLimit, MAX_BATCH);
    } else if (lastTry) {
      markEnded();
    } else {
      retryNs = Clock.after(backoff.nextMs());
      batchLimit = Math.max(batchLimit / 2, 1);
    }
  }

  private PublishAttempt attempt(Outbox.Batch batch) throws InterruptedException {
    PublishAttempt attempt =
        new PublishAttempt(batch.entries(), batch.chunks(), links.size(), epoch);
    Broadcast broadcast = new Broadcast(links, attempt.request(), Clock.after(Limits.ATTEMPT_MS));
    while (attempt.state() == PublishAttempt.State.PENDING) {
      Call.Event event = broadcast.next();
      if (event == null) {
        break;
      }
      Call call = event.call();
      if (event.kind() == Call.Kind.FAILED) {
        attempt.failed();
        continue;
      }
      Request more = attempt.answered(call.link.index, call.answer());
      if (more != null) {
        broadcast.send(call.link, more);
      }
    }
    return attempt;
  }

  /** Every node gets the report, so that they rank alike. One that is lost is not sent again. */
  private void sendReport() throws InterruptedException {
    List<Request.Outcome> due;
    synchronized (this) {
      if (outcomes.isEmpty() || (!closing && Clock.msUntil(reportNs) > 0)) {
        return;
      }
      due = outcomes;
      outcomes = new ArrayList<>();
      if (ended || !meters.reachable) {
        return;
      }
    }
    Request report = new Request.Report(config.fingerprint(), config.cohort(), due);
    Broadcast broadcast = new Broadcast(links, report, Clock.after(Limits.ATTEMPT_MS));
    for (int answers = 0; answers <= links.size() / 2; ) {
      Call.Event event = broadcast.next();
      if (event == null) {
        return;
      }
      answers += event.kind() == Call.Kind.ANSWERED ? 1 : 0;
    }
  }

  private boolean silent() {
    for (Link link : links) {
      if (link.quietMs() < FLUSH_SILENCE_MS) {
        return false;
      }
    }
    return true;
  }

  private synchronized void markEnded() {
    ended = true;
    notifyAll();
  }
}
