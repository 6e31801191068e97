package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The thread that sends what is due: publishes, notes and reports. One attempt runs at a time, and
 * what arrives meanwhile makes the next batch.
 */
final class Publisher extends Thread {
  private static final int MAX_BATCH = 256;
  private static final int IDLE_CHECK_MS = 1_000;

  /** Room comes by an operator's hand, so a full cache is asked less often than an absent one. */
  private static final int FULL_PAUSE_FACTOR = 2;

  private final CacheClient.Config config;
  private final Network network;
  private final Outbox outbox;
  private final Inbox inbox;
  private final Reports reports;
  private final Announcer announcer;
  private final Courier courier;
  private final Backoff backoff = new Backoff();
  private long retryNs = System.nanoTime();
  private int batchLimit = MAX_BATCH;
  private volatile boolean encoding;
  private volatile boolean closing;

  Publisher(CacheClient.Config config, Network network, Desk desk) {
    super("fleetwarm-publisher");
    setDaemon(true);
    this.config = config;
    this.network = network;
    outbox = desk.outbox;
    inbox = desk.inbox;
    reports = desk.reports;
    announcer = desk.announcer;
    courier = new Courier(config, network, new Warnings());
  }

  /** Sends what is left, until an attempt fails or the {@link Flush} is over. */
  void flush(long sinceNs) throws InterruptedException {
    Flush flush = new Flush(network, sinceNs, courier.promptAnswers());
    finishUp();
    while (isAlive() && !flush.isOver(encoding || courier.isWorking(), courier.promptAnswers())) {
      join(2);
    }
  }

  /** Has the thread send what is left, and end. */
  void finishUp() {
    closing = true;
    outbox.wake();
  }

  @Override
  public void run() {
    try {
      while (!closing) {
        try {
          step();
        } catch (RuntimeException | Error e) {
          inbox.failed("publishing", e);
          pause(1);
        }
      }
      finish();
    } catch (InterruptedException e) {
      interrupt();
    }
  }

  private void step() throws InterruptedException {
    int pauseMs = Clock.msUntil(retryNs);
    int batchMs = Math.max(outbox.waitMs(), pauseMs);
    int waitMs = Math.min(batchMs, Math.min(announcer.waitMs(), reports.waitMs()));
    if (waitMs > 0) {
      outbox.await(Math.min(waitMs, IDLE_CHECK_MS));
      courier.abortOverdue();
      return;
    }
    if (batchMs == 0) {
      sendBatch();
    }
    if (announcer.waitMs() == 0) {
      sendNotes();
    }
    if (reports.waitMs() == 0) {
      sendReport();
    }
  }

  private void finish() throws InterruptedException {
    while (outbox.size() > 0) {
      if (network.isKnownSilent() || !sendBatch()) {
        return;
      }
    }
    if (announcer.hasNews()) {
      sendNotes();
    }
    sendReport();
  }

  /** Returns false if the cache did not take it. */
  private boolean sendBatch() throws InterruptedException {
    Parcel parcel = new Parcel();
    List<Publication> batch = pack(parcel);
    if (batch.isEmpty()) {
      return true;
    }
    Courier.Outcome outcome = courier.deliver(parcel);
    if (outcome == Courier.Outcome.SAVED) {
      announcer.learnEpoch(courier.epoch());
      announcer.savedCode();
      for (Publication publication : batch) {
        outbox.end(publication, Publication.State.SAVED, courier.epoch());
      }
      backoff.reset();
      batchLimit = Math.min(2 * batchLimit, MAX_BATCH);
      Receipts.note(config.fingerprint(), batch);
      return true;
    }
    if (outcome == Courier.Outcome.FULL) {
      outbox.countRefusal(batch);
    } else if (outcome == Courier.Outcome.INVALID && batch.size() == 1) {
      outbox.end(batch.get(0), Publication.State.REFUSED, 0);
    }
    batchLimit = Math.max(batchLimit / 2, 1);
    pause(outcome == Courier.Outcome.FULL ? FULL_PAUSE_FACTOR : 1);
    return false;
  }

  private void pause(int factor) {
    retryNs = Clock.after((long) factor * backoff.nextMs());
  }

  private List<Publication> pack(Parcel parcel) {
    List<Publication> batch = new ArrayList<>();
    encoding = true;
    try {
      for (Publication publication : outbox.due(batchLimit)) {
        Publication.Encoded encoded = encode(publication);
        if (encoded != null) {
          if (!parcel.add(encoded.entry(), encoded.chunks())) {
            break;
          }
          batch.add(publication);
        }
      }
    } finally {
      encoding = false;
    }
    return batch;
  }

  private Publication.@Nullable Encoded encode(Publication publication) {
    try {
      return publication.encode(config);
    } catch (RuntimeException | Error e) {
      if (!(e instanceof MalformedException)) {
        inbox.failed("encoding a publish", e);
      }
      outbox.end(publication, Publication.State.REFUSED, 0);
      return null;
    }
  }

  private void sendNotes() throws InterruptedException {
    announcer.postpone();
    if (announcer.lacksEpoch() && !courier.report(List.of())) {
      return;
    }
    announcer.learnEpoch(courier.epoch());
    List<Note> notes = announcer.news();
    if (!notes.isEmpty() && courier.deliver(notes)) {
      for (Note note : notes) {
        announcer.saw(note);
      }
    }
  }

  private void sendReport() throws InterruptedException {
    List<Request.Outcome> outcomes = reports.take();
    if (!outcomes.isEmpty() && network.meters.reachable) {
      courier.report(outcomes);
    }
  }

  private final class Warnings implements Consumer<String> {
    @Override
    public void accept(String warning) {
      inbox.warn(warning);
    }
  }
}
