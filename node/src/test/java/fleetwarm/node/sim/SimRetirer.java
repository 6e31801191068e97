package fleetwarm.node.sim;

import fleetwarm.client.admin.RetireAttempt;
import fleetwarm.client.admin.RetireAttempt.State;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Request.Retire;
import fleetwarm.protocol.Request.Retire.Step;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A tool that makes one attempt to retire a build, and gives up or dies at some time. */
final class SimRetirer {
  final RetireAttempt attempt;

  /** Told before the first vote is sent. */
  Runnable onVote = () -> {};

  /** Told once the attempt has an outcome. */
  Consumer<State> onOutcome = state -> {};

  long repeatMs = 150;

  /** Of the steps that have ended. */
  long longestStepMs;

  private final World world;
  private final BiConsumer<Retire, Consumer<Answer>> sendToAll;
  private long stepBeganMs;
  private boolean hasEnded;

  SimRetirer(World world, Hash build, BiConsumer<Retire, Consumer<Answer>> sendToAll) {
    this.world = world;
    this.sendToAll = sendToAll;
    attempt = new RetireAttempt(build, world.random.nextLong(), seen -> "");
  }

  void start(long patienceMs) {
    stepBeganMs = world.nowMs();
    world.after(patienceMs, this::end);
    repeat();
  }

  boolean hasEnded() {
    return hasEnded;
  }

  private void repeat() {
    if (!hasEnded) {
      send();
      world.after(repeatMs, this::repeat);
    }
  }

  private void send() {
    Retire request = attempt.request();
    sendToAll.accept(request, answer -> hear(request.step(), answer));
  }

  private void hear(Step asked, Answer answer) {
    if (hasEnded) {
      return;
    }
    Step before = attempt.step();
    attempt.answered(asked, answer);
    if (attempt.state() != State.PENDING || attempt.step() != before) {
      endStep();
    }
    if (attempt.state() != State.PENDING) {
      onOutcome.accept(attempt.state());
      end();
    } else if (attempt.step() != before) {
      world.trace("the retire goes on with " + attempt.request());
      if (attempt.step() == Step.VOTE) {
        onVote.run();
      }
      send();
    }
  }

  private void endStep() {
    longestStepMs = Math.max(longestStepMs, world.nowMs() - stepBeganMs);
    stepBeganMs = world.nowMs();
  }

  private void end() {
    if (!hasEnded) {
      hasEnded = true;
      endStep();
      world.trace("the retire ends as " + attempt.state() + " at " + attempt.step());
      if (attempt.state() != State.RETIRED && world.chance(0.7)) {
        sendToAll.accept(attempt.release(), answer -> {});
      }
    }
  }
}
