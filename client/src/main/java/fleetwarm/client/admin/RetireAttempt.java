package fleetwarm.client.admin;

import fleetwarm.client.Quorum;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Answer.Retiring;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Receipt;
import fleetwarm.protocol.Request.Retire;
import fleetwarm.protocol.Request.Retire.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to retire a build. It does no I/O and knows no clock. Send {@link #request} to every
 * address and pass on the answers, and do so again whenever the step changes. Repeat a vote until
 * the state changes. Send {@link #release} unless it ends as retired.
 *
 * <p>All members hold the build before any votes, and the nodes drop it only if all have voted. A
 * member that has acknowledged a publish since its hold cannot vote. So whatever becomes of the
 * attempt, it drops nothing that was saved after it, and no pin that the holds did not show.
 */
public final class RetireAttempt {
  public enum State {
    /** Not every member has taken the step. */
    PENDING,
    /** Every member has dropped the build. */
    RETIRED,
    /** The build must stay; see {@link #objection}. */
    SPARED,
    /** A member did not hold the build, or not for long enough. Another attempt may succeed. */
    FAILED
  }

  private final Hash fingerprint;
  private final long id;
  private final Function<Build, String> objections;
  private final List<Retiring> heard = new ArrayList<>();
  private List<Retiring> holds = List.of();
  private @Nullable Member member;
  private Step step = Step.ASK;
  private State state = State.PENDING;
  private long epoch;
  private String objection = "";

  /**
   * @param id a random number
   * @param objections says why the build, as all members have it, must stay, or else nothing. A pin
   *     is seen to here.
   */
  public RetireAttempt(Hash fingerprint, long id, Function<Build, String> objections) {
    this.fingerprint = fingerprint;
    this.id = id;
    this.objections = objections;
  }

  public Retire request() {
    return request(step);
  }

  public Retire release() {
    return request(Step.RELEASE);
  }

  private Retire request(Step asked) {
    long cluster = member == null ? 0 : member.cluster();
    List<Long> tokens = holds.stream().map(Retiring::token).distinct().toList();
    return new Retire(asked, fingerprint, cluster, epoch, id, tokens);
  }

  public State state() {
    return state;
  }

  /** From the vote on, an attempt that is given up as pending may still drop the build. */
  public Step step() {
    return step;
  }

  /** The epoch that it ends. */
  public long epoch() {
    return epoch;
  }

  public String objection() {
    return objection;
  }

  /** Whether some member has dropped the build, so that all will. */
  public boolean hasTakenEffect() {
    return step == Step.VOTE && heard.stream().anyMatch(this::isPastTheEpoch);
  }

  /** Takes the answer to a request for that step. */
  public void answered(Step asked, Answer answer) {
    if (state != State.PENDING || asked != step || !(answer instanceof Retiring told)) {
      return;
    }
    Member from = told.receipt().member();
    if (member != null && from.cluster() != member.cluster()) {
      return;
    }
    heard.add(told);
    if (step == Step.VOTE) {
      countVotes();
    } else if (step == Step.HOLD && told.token() == Retiring.NO_TOKEN) {
      state = State.FAILED;
    } else if (haveAll(from, any -> true)) {
      goOn(from);
    }
  }

  private void goOn(Member from) {
    List<Retiring> all =
        heard.stream().filter(told -> told.receipt().member().cluster() == from.cluster()).toList();
    Build build = all.stream().map(Retiring::build).reduce(Build::and).orElseThrow();
    heard.clear();
    boolean isPinned = build.notes().pinned() || build.notes().hasAPinnedTwin();
    objection = isPinned ? "is pinned" : objections.apply(build);
    if (!objection.isEmpty()) {
      state = State.SPARED;
    } else if (step == Step.ASK) {
      member = from;
      epoch = build.epoch();
      step = Step.HOLD;
    } else {
      holds = all;
      step = Step.VOTE;
    }
  }

  /** A minority without a vote proves nothing: after a restart they take over the others' votes. */
  private void countVotes() {
    Member of = Objects.requireNonNull(member);
    long withoutVote =
        heard.stream()
            .filter(told -> told.token() == Retiring.NO_TOKEN && held(told.receipt()))
            .map(told -> told.receipt().member())
            .distinct()
            .count();
    if (haveAll(of, this::isPastTheEpoch)) {
      state = State.RETIRED;
    } else if (!hasTakenEffect() && withoutVote >= of.majority()) {
      state = State.FAILED;
    }
  }

  /** Another process under the member's name may not know yet that the member has voted. */
  private boolean held(Receipt receipt) {
    int index = receipt.member().index();
    return holds.stream()
        .map(Retiring::receipt)
        .filter(hold -> hold.member().index() == index)
        .anyMatch(hold -> hold.incarnationOf(index) == receipt.incarnationOf(index));
  }

  private boolean isPastTheEpoch(Retiring told) {
    return told.build().epoch() > epoch;
  }

  private boolean haveAll(Member of, Predicate<Retiring> counts) {
    Quorum quorum = new Quorum();
    heard.stream().filter(counts).forEach(told -> quorum.add(told.receipt()));
    return quorum.hasAll(of);
  }
}
