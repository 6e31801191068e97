package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;

import fleetwarm.node.serve.Reply;
import fleetwarm.node.serve.Stretch;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Scope;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** The way back to a simulated client, which checks that it is used once. */
final class SimReply implements Reply {
  boolean abandoned;
  boolean ended;
  Scope scope = Scope.ALL;
  Runnable onHeartbeat = () -> {};

  private final BiConsumer<Answer, Stretch> onEnd;

  /** The stretch is null unless there are segments. */
  SimReply(BiConsumer<Answer, Stretch> onEnd) {
    this.onEnd = onEnd;
  }

  @Override
  public Scope scope() {
    return scope;
  }

  @Override
  public boolean isReader() {
    return false;
  }

  @Override
  public boolean isAbandoned() {
    return abandoned;
  }

  /** Every simulated request has a connection of its own, which stays open. */
  @Override
  public void countIn(AtomicInteger open) {
    open.incrementAndGet();
  }

  @Override
  public long caller() {
    return 0;
  }

  /** No simulated client takes a census. */
  @Override
  public <T> void listIn(Map<Object, T> open, T value) {}

  @Override
  public void heartbeat() {
    check(!ended, () -> "a heartbeat follows the answer");
    onHeartbeat.run();
  }

  @Override
  public void answer(Answer answer) {
    end(answer, null);
  }

  @Override
  public void send(Answer.Segments head, Stretch stretch) {
    end(head, stretch);
  }

  private void end(Answer answer, Stretch stretch) {
    check(!ended, () -> "a request is answered twice");
    ended = true;
    onEnd.accept(answer, stretch);
  }
}
