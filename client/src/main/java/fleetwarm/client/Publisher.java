package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Run;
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

  /** An attempt that fails after so long may have failed for the size of what it carried. */
  private static final int STALL_MS = 1_500;

  private static final int LARGE_BYTES = 64 << 10;
  private static final int SLOWEST_BYTES_PER_MS = 2;

  /** Room comes by an operator's hand, so a full cache is asked less often than an absent one. */
  private static final int FULL_PAUSE_FACTOR = 2;

  private final CacheClient.Config config;
  private final Network network;
  private final Outbox outbox;
  private final Inbox inbox;
  private final Reports reports;
  private final Announcer announcer;
  private final Borrowed borrowed;
  private final MajoritySender sender;
  private final Audit audit;
  private final Backoff backoff = new Backoff();
  private final Backoff loansBackoff = new Backoff();
  private @Nullable Republisher republisher;
  private long retryNs = System.nanoTime();
  private long loansRetryNs = retryNs;
  private int batchLimit = MAX_BATCH;
  private boolean hasToldOfALimit;
  private volatile boolean encoding;
  private volatile boolean closing;

  Publisher(CacheClient.Config config, Network network, SharedState shared) {
    super("fleetwarm-publisher");
    setDaemon(true);
    this.config = config;
    this.network = network;
    outbox = shared.outbox;
    inbox = shared.inbox;
    reports = shared.reports;
    announcer = shared.announcer;
    borrowed = shared.borrowed;
    audit = shared.audit;
    sender = new MajoritySender(config, network, new Warnings());
  }

  /** Sends what is left, until an attempt fails or the {@link Flush} is over. */
  void flush(long sinceNs, long allowanceNs) throws InterruptedException {
    Flush flush = new Flush(network, sinceNs, allowanceNs, sender.promptAnswers());
    finishUp();
    while (isAlive()) {
      // First, or a pause of this thread would count as time in which no answer came.
      long nowNs = network.meters.nowNs();
      if (flush.isOver(encoding || sender.isWorking(), sender.promptAnswers(), nowNs)) {
        return;
      }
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
    for (boolean isDone = false; !isDone; ) {
      try {
        isDone = stepSafely();
      } catch (Throwable fullHeap) {
        isDone = closing;
        Threads.sleep(IDLE_CHECK_MS);
      }
    }
  }

  /** Returns whether that was the last step. */
  private boolean stepSafely() {
    boolean isLast = closing;
    try {
      if (isLast) {
        finish();
      } else {
        step();
      }
    } catch (InterruptedException notForUs) {
      return false;
    } catch (RuntimeException | Error e) {
      inbox.failed("publishing", e);
      pause(1);
    }
    return isLast;
  }

  private void step() throws InterruptedException {
    int batchMs = Math.max(outbox.waitMs(), Clock.msUntil(retryNs));
    int loansMs = Math.max(borrowed.waitMs(announcer.owesFinalNote()), Clock.msUntil(loansRetryNs));
    int waitMs =
        Math.min(Math.min(batchMs, audit.waitMs()), Math.min(announcer.waitMs(), reports.waitMs()));
    if (waitMs > 0 && loansMs > 0) {
      outbox.await(Math.min(Math.min(waitMs, loansMs), IDLE_CHECK_MS));
      sender.abortOverdue();
      return;
    }
    if (batchMs == 0) {
      sendBatch();
    }
    if (loansMs == 0) {
      settleLoans();
    }
    if (announcer.waitMs() == 0) {
      sendNotes();
    }
    if (audit.waitMs() == 0) {
      audit.check(sender);
      learnEpoch();
    }
    if (reports.waitMs() == 0) {
      sendReport();
    }
  }

  /** Returns false if that failed. */
  private boolean settleLoans() throws InterruptedException {
    loansRetryNs = Clock.after(IDLE_CHECK_MS); // In case this throws.
    Republisher known = republisher;
    republisher =
        known = known != null ? known : new Republisher(config, network, borrowed, sender);
    Parcel parcel = new Parcel();
    long before = borrowed.settled();
    boolean settled = known.settleBatch(parcel);
    if (borrowed.settled() > before) {
      learnEpoch();
      audit.saved(parcel.entries);
    }
    if (settled) {
      loansBackoff.reset();
    }
    loansRetryNs = Clock.after(settled ? 0 : sender.pauseMs(loansBackoff));
    return settled;
  }

  private void finish() throws InterruptedException {
    // To encode a batch for a cache that is still away would only delay the exit.
    if (network.meters.away && outbox.size() > 0 && !sender.report(List.of())) {
      return;
    }
    while (outbox.size() > 0) {
      if (network.isKnownSilent() || !sendBatch()) {
        return;
      }
    }
    for (boolean goesOn = announcer.owesFinalNote(); goesOn && borrowed.size() > 0; ) {
      goesOn = settleLoans();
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
    List<Entry> code = List.copyOf(parcel.entries);
    List<Note> notes = announcer.notesForCode();
    // An entry that leaves them no room waits until they are saved.
    if (!parcel.addBesideCode(notes, config) && !sender.deliver(notes)) {
      pause(1);
      return false;
    }
    long startNs = System.nanoTime();
    MajoritySender.Outcome outcome = sender.deliver(parcel);
    if (outcome == MajoritySender.Outcome.SAVED) {
      learnEpoch();
      for (Note note : notes) {
        announcer.saw(note);
      }
      announcer.savedCode();
      audit.saved(code);
      for (Publication publication : batch) {
        borrowed.drop(publication.replaces);
        outbox.end(publication, Publication.State.SAVED, sender.epoch());
      }
      backoff.reset();
      batchLimit = Math.min(2 * batchLimit, MAX_BATCH);
      Receipts.note(config.fingerprint(), batch);
      return true;
    }
    if (outcome == MajoritySender.Outcome.FULL) {
      outbox.countRefusal(batch);
    } else if (outcome == MajoritySender.Outcome.INVALID && batch.size() == 1) {
      outbox.refuse(batch.get(0), "the nodes call it invalid");
    } else if (Clock.msSince(startNs) >= STALL_MS) {
      setAsideLarge(batch);
    } else if (batch.size() == 1 && isTurnedAway(batch.get(0))) {
      setAsideLarge(batch);
    }
    batchLimit = Math.max(batch.size() / 2, 1);
    pause(outcome == MajoritySender.Outcome.FULL ? FULL_PAUSE_FACTOR : 1);
    return false;
  }

  /** Whether something on the way, such as a proxy, passes small requests but not this one. */
  private boolean isTurnedAway(Publication failed) throws InterruptedException {
    long bytes = Publication.bytesOf(failed.chunks());
    String problem = sender.whyCutOff();
    if (bytes < LARGE_BYTES || problem.isEmpty() || !sender.report(List.of())) {
      return false;
    }
    if (!hasToldOfALimit) {
      hasToldOfALimit = true;
      inbox.warn(
          ("an entry of " + bytes + " bytes does not reach the nodes, though small requests do (")
              + (problem + "); let any proxy before them pass bodies of 16 MiB"));
    }
    return true;
  }

  /** On a slow link they go alone from now on, and after the others. */
  private void setAsideLarge(List<Publication> batch) {
    for (Publication publication : batch) {
      if (batch.size() == 1 || Publication.bytesOf(publication.chunks()) >= LARGE_BYTES) {
        publication.stalls++;
        outbox.putLast(publication);
      }
    }
  }

  /** Its time doubles with each stall, as far as the slowest link can need it. */
  private void allowForSlowLink(Parcel parcel, Publication stalled) {
    long doubledMs = (long) Patience.MAX_MS << Math.min(stalled.stalls - 1, Byte.SIZE);
    long neededMs = Publication.bytesOf(stalled.chunks()) / SLOWEST_BYTES_PER_MS;
    parcel.extraMs = network.meters.away ? 0 : Math.min(doubledMs, neededMs);
    // A node waits for a slow request only on a connection that has shown a key.
    parcel.asksFirst = true;
  }

  private void pause(int factor) {
    retryNs = Clock.after((long) factor * sender.pauseMs(backoff));
  }

  private List<Publication> pack(Parcel parcel) {
    List<Publication> batch = new ArrayList<>();
    encoding = true;
    try {
      for (Publication publication : outbox.due(batchLimit)) {
        Publication.Encoded encoded = encode(publication);
        if (encoded == null) {
          continue;
        }
        boolean goesAlone = publication.stalls > 0;
        if ((goesAlone && !batch.isEmpty()) || !parcel.add(encoded.entry(), encoded.chunks())) {
          break;
        }
        batch.add(publication);
        if (goesAlone) {
          allowForSlowLink(parcel, publication);
          break;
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
      outbox.refuse(publication, e instanceof MalformedException ? "" + e.getMessage() : "of " + e);
      return null;
    }
  }

  private void learnEpoch() {
    audit.learnEpoch(sender.epoch());
  }

  private void sendNotes() throws InterruptedException {
    announcer.postpone();
    if (announcer.lacksEpoch() && !sender.report(List.of())) {
      return;
    }
    learnEpoch();
    if (announcer.lacksTurn()) {
      List<NodeStatus> statuses = sender.survey();
      if (statuses.isEmpty()) {
        return;
      }
      announcer.takeTurnAfter(new Forerunners(statuses));
    }
    Run run = announcer.owedRun();
    if (run != null && run.state() == Run.State.SEEDED) {
      run = finalNote(run);
    }
    List<Note> notes = announcer.news();
    if (run != null) {
      notes.add(run.note());
      if (run.state() == Run.State.SEEDED) {
        notes.add(Note.seeded(run.name()));
      }
    }
    if (!notes.isEmpty() && sender.deliver(notes)) {
      for (Note note : notes) {
        announcer.saw(note);
      }
      if (run != null) {
        announcer.stored(run);
      }
    }
  }

  /** Returns null unless a majority has all the code of this run. */
  private @Nullable Run finalNote(Run run) throws InterruptedException {
    if (outbox.size() > 0 || borrowed.size() > 0 || !audit.check(sender)) {
      return null;
    } else if (!outbox.losses().isEmpty()) {
      return announcer.lostCode();
    } else if (run.turn() == 0) {
      return run;
    }
    // It may be the run's last word, so it cannot wait for the feed to tell of a later twin.
    List<NodeStatus> statuses = sender.survey(/* onlyReady= */ false);
    return statuses.isEmpty() ? null : new Forerunners(statuses).abreast(run, config.fingerprint());
  }

  private void sendReport() throws InterruptedException {
    List<Request.Outcome> outcomes = reports.take();
    if (!outcomes.isEmpty() && network.meters.reachable && !sender.isSparing()) {
      sender.report(outcomes);
    }
  }

  private final class Warnings implements Consumer<String> {
    @Override
    public void accept(String warning) {
      inbox.warn(warning);
    }
  }
}
