package fleetwarm.client.admin;

import fleetwarm.client.Backoff;
import fleetwarm.client.Broadcast;
import fleetwarm.client.Call;
import fleetwarm.client.Chance;
import fleetwarm.client.Clock;
import fleetwarm.client.Links;
import fleetwarm.client.admin.RetireAttempt.State;
import fleetwarm.client.admin.RetireException.Fate;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Request.Retire;
import fleetwarm.protocol.Request.Retire.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Takes {@link RetireAttempt}s to the nodes. It belongs to one thread. */
final class Retirer {
  /** The nodes count the votes among themselves, which takes several round trips. */
  private static final int TIMEOUTS_FOR_A_VOTE = 3;

  private static final int VOTE_INTERVAL_MS = 25;
  private static final int RELEASE_MS = 1_000;

  private final Links links;
  private final long timeoutMs;
  private String problem = "";

  Retirer(Links links, long timeoutMs) {
    this.links = links;
    this.timeoutMs = timeoutMs;
  }

  /** See {@link CacheAdmin#retire(Hash, Function)}. */
  long retire(Hash fingerprint, Function<Build, String> objections)
      throws RetireException, InterruptedException {
    long deadlineNs = Clock.after(timeoutMs);
    for (Backoff backoff = new Backoff(); ; Thread.sleep(backoff.nextMs())) {
      links.renew();
      RetireAttempt attempt = new RetireAttempt(fingerprint, Chance.RANDOM.nextLong(), objections);
      run(attempt);
      if (attempt.state() == State.RETIRED) {
        return attempt.epoch() + 1;
      }
      release(attempt);
      if (attempt.state() == State.SPARED) {
        throw new RetireException(Fate.SPARED, attempt.objection());
      } else if (attempt.hasTakenEffect()) {
        throw new RetireException(
            Fate.IN_DOUBT,
            "the build is retired, but some member has not said so, and may still hand out its"
                + (" pack (" + problem + "); see 'fleetwarm status'"));
      } else if (attempt.state() == State.PENDING && attempt.step() == Step.VOTE) {
        throw new RetireException(
            Fate.IN_DOUBT,
            ("the members' votes were not heard (" + problem + "); the build may yet be retired,")
                + " but nothing that is saved or pinned from now on will be dropped");
      } else if (Clock.msUntil(deadlineNs) == 0) {
        throw new RetireException(
            Fate.UNTOUCHED,
            "the build stays, as retiring needs every member, in touch with all others ("
                + problem
                + ")");
      }
      links.lookForOthers();
    }
  }

  private void run(RetireAttempt attempt) throws InterruptedException {
    for (Step step : List.of(Step.ASK, Step.HOLD)) {
      if (isAt(attempt, step)) {
        send(attempt, Clock.after(timeoutMs));
      }
    }
    long deadlineNs = Clock.after(TIMEOUTS_FOR_A_VOTE * timeoutMs);
    while (isAt(attempt, Step.VOTE) && Clock.msUntil(deadlineNs) > VOTE_INTERVAL_MS) {
      send(attempt, Clock.after(Math.min(timeoutMs, Clock.msUntil(deadlineNs))));
      Thread.sleep(isAt(attempt, Step.VOTE) ? VOTE_INTERVAL_MS : 0);
    }
  }

  private static boolean isAt(RetireAttempt attempt, Step step) {
    return attempt.state() == State.PENDING && attempt.step() == step;
  }

  private void send(RetireAttempt attempt, long deadlineNs) throws InterruptedException {
    Retire request = attempt.request();
    Broadcast broadcast = new Broadcast(links.all(), request, deadlineNs);
    List<Call> others = new ArrayList<>(broadcast.calls());
    while (isAt(attempt, request.step())) {
      Call call = broadcast.next();
      if (call == null) {
        problem =
            others.isEmpty()
                ? whyAllAnswersFallShort(request.step())
                : others.stream().map(Call::problem).collect(Collectors.joining("; "));
        return;
      }
      if (call.answer() instanceof Answer.Retiring told) {
        others.remove(call);
        attempt.answered(request.step(), told);
      }
    }
    problem = "a member did not hold the build until its vote";
  }

  private static String whyAllAnswersFallShort(Step step) {
    return step == Step.VOTE ? "they do not hear from each other" : "name all of its nodes";
  }

  /** A hold that this misses ends by itself. */
  private void release(RetireAttempt attempt) throws InterruptedException {
    if (attempt.step() != Step.ASK) {
      Broadcast broadcast = new Broadcast(links.all(), attempt.release(), Clock.after(RELEASE_MS));
      while (broadcast.next() != null) {
        // Only its arrival matters.
      }
    }
  }
}
