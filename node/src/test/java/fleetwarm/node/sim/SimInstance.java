package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;

import fleetwarm.client.CopyingReceiver;
import fleetwarm.codec.HeapMemory;
import fleetwarm.codec.Memory;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks what the real client hands to an instance, and what the nodes have answered. */
final class SimInstance implements CopyingReceiver {
  /** One request's cursor, and what had been promised when it was sent. */
  record Asked(Cursor cursor, int saved, long retiredTo, boolean wasRevoked) {}

  final String cohort;
  int completeAnswers;
  boolean hasHeardOfRevocation;

  private final ServingSchedule schedule;
  private final SimCanary canary;
  private final Set<String> routines = new HashSet<>();
  private final List<Request.Outcome> outcomes = new ArrayList<>();

  /** Of the answer that the client is reading. */
  private Asked asked;

  private Answer.Segments head;

  /** The client outlives what its receiver throws, so that is thrown again after the step. */
  private String failure = "";

  SimInstance(ServingSchedule schedule) {
    this.schedule = schedule;
    canary = schedule.canary;
    cohort = schedule.world.anyOf(SimCanary.COHORTS);
  }

  Asked ask(Request.Follow follow) {
    return new Asked(
        follow.cursor(), canary.saved.size(), canary.retiredTo, schedule.revoker.isSaved);
  }

  /** Checks an answer as it leaves its node, whether or not the client will read it. */
  void checkAnswer(Asked to, Answer.Segments answer) {
    boolean isBoot = to.cursor().position().length == 0;
    if (!answer.isPartial()) {
      schedule.revoker.checkAnswer(to.wasRevoked(), answer);
    }
    check(
        answer.isRevoked()
            || answer.position().length > 0
            || (isBoot && !answer.nonces().isEmpty()),
        () -> "an answer without a position is no piece of a pack");
    check(isBoot || !answer.isPartial(), () -> "a poll is partial");
  }

  void read(Asked to, Answer.Segments answer) {
    if (!to.cursor().looksBack()) {
      asked = to;
      head = answer;
    }
  }

  @Override
  public void received(List<Received> entries) {
    for (Received entry : entries) {
      SimCanary.Made made = canary.recognize(entry);
      check(made.epoch() >= asked.retiredTo(), () -> "a poll brings " + made);
      routines.add(made.routine());
      outcomes.add(new Request.Outcome(entry.variant(), schedule.world.chance(0.7)));
    }
  }

  /** It comes after each answer whose position the client has taken. */
  @Override
  public void crowd(int instances) {
    if (!hasHeardOfRevocation && !head.isPartial()) {
      completeAnswers++;
      List<String> lacking = lacking(asked.saved());
      check(lacking.isEmpty(), () -> "a follower has missed " + lacking);
    }
  }

  @Override
  public void revoked() {
    check(schedule.revokes, () -> "nobody has revoked the build");
    hasHeardOfRevocation = true;
    routines.clear();
  }

  @Override
  public void warn(String message) {
    failure = message;
  }

  void checkStep() {
    check(failure.isEmpty(), () -> failure);
  }

  /** Of the first so many saved entries. */
  List<String> lacking(int saved) {
    return canary.saved.subList(0, saved).stream()
        .filter(made -> canary.owes(made) && !routines.contains(made.routine()))
        .map(SimCanary.Made::routine)
        .toList();
  }

  List<Request.Outcome> takeOutcomes() {
    List<Request.Outcome> taken = List.copyOf(outcomes);
    outcomes.clear();
    return taken;
  }

  @Override
  public Memory memory() {
    return new HeapMemory();
  }

  @Override
  public long budgetBytes() {
    return 0;
  }
}
