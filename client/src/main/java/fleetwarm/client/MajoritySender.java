package fleetwarm.client;

import static java.util.Objects.requireNonNull;

import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Takes one parcel or report at a time to all nodes. It belongs to one thread. */
public final class MajoritySender {
  public enum Outcome {
    SAVED,
    /** No majority this time. */
    FAILED,
    /** No majority, and a node has no room. */
    FULL,
    /** The nodes will never take it. */
    INVALID
  }

  private static final int LEAST_PATIENCE_MS = 2_000;

  /** For silent nodes that are too few to save. Those that have refused may be ready sooner. */
  private static final int HOPELESS_MS = 250;

  /**
   * Once the nodes have lacked the parts of so many parcels in a row, the next ones bring theirs
   * along, which saves a round trip and sending the code twice. Now and then one still asks.
   */
  private static final int LACKING_IN_A_ROW = 4;

  private static final int ASKS_ONE_IN = 16;

  private final CacheClient.Config config;
  private final Links links;
  private final Directory directory;
  private final Bearings bearings;
  private final Diagnosis diagnosis;
  private final Patience patience = new Patience(LEAST_PATIENCE_MS);
  private final Budget budget;
  private long epoch;
  private int namedDelayMs;
  private long lackingInARow;
  private String whyCutOff = "";

  public MajoritySender(CacheClient.Config config, Network network, Consumer<String> warnings) {
    this.config = config;
    links = Links.inOrder(network);
    directory = network.directory;
    bearings = network.bearings;
    budget = network.newBudget();
    diagnosis = new Diagnosis(links.size(), network, warnings);
  }

  /** The build's epoch, as far as it is known. */
  public long epoch() {
    return epoch;
  }

  /** Why the last attempt did not reach a majority, or the empty string if it may have. */
  String whyCutOff() {
    return whyCutOff;
  }

  /** How long to wait after an attempt has failed. */
  int pauseMs(Backoff backoff) {
    return budget.pauseMs(backoff, namedDelayMs, System.nanoTime());
  }

  /** Whether to leave out what the nodes can do without. */
  boolean isSparing() {
    return budget.isSpent(System.nanoTime());
  }

  public Outcome deliver(Parcel parcel) throws InterruptedException {
    PublishAttempt.State state = attempt(parcel);
    if (state == PublishAttempt.State.OTHER_EPOCH) {
      state = attempt(parcel);
    }
    if (state == PublishAttempt.State.SAVED) {
      diagnosis.saved();
      return Outcome.SAVED;
    }
    boolean full = diagnosis.failed();
    tellOfMinority();
    if (full) {
      return Outcome.FULL;
    }
    return state == PublishAttempt.State.REFUSED ? Outcome.INVALID : Outcome.FAILED;
  }

  /** Returns whether they were saved. They are about the present {@link #epoch} and no other. */
  boolean deliver(List<Note> notes) throws InterruptedException {
    return deliverOnce(Parcel.of(notes, config));
  }

  /** Returns whether they were saved in that epoch. */
  public boolean deliver(List<Note> notes, long inEpoch) throws InterruptedException {
    epoch = inEpoch;
    return deliver(notes);
  }

  /** Returns whether it was saved in the present {@link #epoch}. */
  boolean deliverOnce(Parcel parcel) throws InterruptedException {
    return attempt(parcel) == PublishAttempt.State.SAVED;
  }

  /**
   * Every node gets the report, so that they rank alike. One that is lost is not sent again.
   * Returns whether a majority answered.
   */
  boolean report(List<Request.Outcome> outcomes) throws InterruptedException {
    followMembers();
    Request report = new Request.Report(config.fingerprint(), config.cohort(), outcomes);
    Broadcast broadcast = new Broadcast(links.all(), report, patience.begin());
    List<Member> heard = new ArrayList<>();
    long highest = 0;
    for (Call call = broadcast.next(); call != null; call = broadcast.next()) {
      if (call.answer() instanceof Answer.Acknowledged ack) {
        diagnosis.heard(call.link, ack);
        highest = Math.max(highest, ack.epoch());
        if (completesAMajority(ack.member(), heard)) {
          epoch = highest;
          return true;
        }
      }
    }
    patience.end();
    lookForOthers();
    tellOfMinority();
    return false;
  }

  /** The statuses of a majority, which between them show all that is saved; or else none. */
  List<NodeStatus> survey() throws InterruptedException {
    return survey(/* onlyReady= */ true);
  }

  /** Nodes that are cut off from each other are not ready, but they still save. */
  List<NodeStatus> survey(boolean onlyReady) throws InterruptedException {
    followMembers();
    Request.Status request = new Request.Status(config.run().name());
    Broadcast broadcast = new Broadcast(links.all(), request, patience.begin());
    StatusPages pages = new StatusPages(request);
    List<Member> heard = new ArrayList<>();
    List<NodeStatus> statuses = new ArrayList<>();
    for (Call call = broadcast.next(); call != null; call = broadcast.next()) {
      NodeStatus status = pages.hear(call, broadcast);
      if (status != null
          && (status.ready() || !onlyReady)
          && directory.objectionTo(requireNonNull(call.sender())).isEmpty()) {
        statuses.add(status);
        if (completesAMajority(status.member(), heard)) {
          return statuses;
        }
      }
    }
    patience.end();
    lookForOthers();
    return List.of();
  }

  private static boolean completesAMajority(Member member, List<Member> heard) {
    heard.add(member);
    Set<Integer> seats = new HashSet<>();
    for (Member other : heard) {
      if (Quorum.isSameCluster(other, member)) {
        seats.add(other.index());
      }
    }
    return seats.size() >= member.majority();
  }

  private void followMembers() {
    if (links.renew()) {
      diagnosis.startOver(links.size());
    }
  }

  private boolean lookForOthers() throws InterruptedException {
    boolean found = links.lookForOthers();
    if (found) {
      diagnosis.startOver(links.size());
    }
    return found;
  }

  /** Ends calls that are stuck in a write. */
  void abortOverdue() {
    for (Link link : links.all()) {
      link.abortIfOverdue();
    }
  }

  /** Whether this process is busy with a request. Any thread may ask this, and the next. */
  boolean isWorking() {
    for (Link link : links.all()) {
      if (link.isWorking()) {
        return true;
      }
    }
    return false;
  }

  int promptAnswers() {
    int count = 0;
    for (Link link : links.all()) {
      count += link.promptAnswers();
    }
    return count;
  }

  /** The note is never saved, but the nodes that do get it pass it on for {@code status}. */
  private void tellOfMinority() throws InterruptedException {
    if (!directory.mayLearn() && diagnosis.takeMinority() && config.key().mayPublish()) {
      long minute = System.currentTimeMillis() / 60_000;
      deliver(List.of(new Note(Note.Kind.MINORITY, "", 60 * minute)));
    }
  }

  private PublishAttempt.State attempt(Parcel parcel) throws InterruptedException {
    followMembers();
    PublishAttempt.State state = attemptOnce(parcel);
    if (state == PublishAttempt.State.SAVED || state == PublishAttempt.State.OTHER_EPOCH) {
      directory.learnSoonIfDue();
      return state;
    }
    return lookForOthers() ? attemptOnce(parcel) : state;
  }

  private PublishAttempt.State attemptOnce(Parcel parcel) throws InterruptedException {
    diagnosis.begin();
    PublishAttempt attempt = new PublishAttempt(parcel.entries, parcel.chunks, links.size(), epoch);
    boolean bringsParts = lackingInARow >= LACKING_IN_A_ROW && lackingInARow % ASKS_ONE_IN != 0;
    Request first =
        parcel.asksFirst
            ? attempt.bareRequest()
            : bringsParts ? attempt.wholeRequest() : attempt.request();
    Broadcast broadcast =
        new Broadcast(links.all(), first, patience.begin() + parcel.extraMs * 1_000_000);
    int willing = links.size();
    int inReach = links.size();
    whyCutOff = "";
    namedDelayMs = 0;
    while (attempt.state() == PublishAttempt.State.PENDING) {
      Call call = broadcast.next();
      if (call == null) {
        break;
      }
      if ((call.answer() == null || call.answer() instanceof Answer.Refused)
          && --willing < bearings.majority()) {
        broadcast.endWithin(HOPELESS_MS);
      }
      if (call.answer() == null) {
        attempt.failed();
        whyCutOff = --inReach < bearings.majority() ? call.problem() : "";
        continue;
      }
      diagnosis.heard(call.link, call.answer());
      namedDelayMs = Math.max(namedDelayMs, call.delayMs());
      if (call.answer() instanceof Answer.Refused refused
          && refused.reason() == Answer.Reason.NOT_READY) {
        // It may have been replaced, and its name lead elsewhere by now.
        call.link.closeIdle();
      }
      Request more = attempt.answered(call.link.index, call.answer());
      if (more != null) {
        broadcast.send(call.link, more);
      }
    }
    for (Link link : links.all()) {
      if (attempt.state() != PublishAttempt.State.SAVED && attempt.isReplaced(link.index)) {
        link.closeIdle(); // Its name may lead to the new process.
      }
    }
    patience.end();
    epoch = attempt.epoch();
    lackingInARow = bringsParts || attempt.hadPartsOfTheirOwn() ? lackingInARow + 1 : 0;
    return attempt.state();
  }
}
