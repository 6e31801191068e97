package fleetwarm.node.sim;

import fleetwarm.client.PublishAttempt;
import fleetwarm.node.cli.Choices;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Scope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The calls of one service's seeders and commands. A call that fails runs nothing after it. */
final class SimTools {
  /** What a command does with its survey. If it throws, the command has been refused. */
  interface Decision {
    void take(Choices choices) throws IOException;
  }

  private static final long SURVEY_MS = 300;
  private static final long ATTEMPT_MS = 300;
  static final int ATTEMPTS = 10;

  /** While set, requests get lost, and a command may be held up between its steps. */
  boolean rough = true;

  private final World world;
  private final int members;
  private final Scope scope;
  private final Supplier<List<SimService>> services;

  SimTools(World world, int members, Scope scope, Supplier<List<SimService>> services) {
    this.world = world;
    this.members = members;
    this.scope = scope;
    this.services = services;
  }

  void sendToAll(Request request, Consumer<Answer> hear) {
    send(request, any -> true, hear);
  }

  private void send(Request request, Predicate<SimNode> isReached, Consumer<Answer> hear) {
    for (SimService to : services.get()) {
      SimReply reply = new SimReply((answer, none) -> hear.accept(answer));
      reply.scope = scope;
      if (isReached.test(to.node) && (!rough || world.chance(0.95))) {
        to.node.after(world.skewed(50), () -> to.service.handle(request, reply));
      }
    }
  }

  void survey(boolean needsAll, Decision then) {
    List<NodeStatus> statuses = new ArrayList<>();
    sendToAll(
        new Request.Status(),
        answer -> {
          if (answer instanceof NodeStatus status) {
            statuses.add(status);
          }
        });
    world.after(
        SURVEY_MS,
        () -> {
          try {
            if (!needsAll || NodeStatus.members(statuses, any -> true) == members) {
              then.take(new Choices(statuses));
            }
          } catch (IOException | IllegalArgumentException refused) {
            world.trace("a command is refused: " + refused.getMessage());
          }
        });
  }

  /** Takes a step for each item. A step runs what it is given once it has succeeded. */
  <T> void inTurn(List<T> items, BiConsumer<T, Runnable> step, Runnable then) {
    if (items.isEmpty()) {
      then.run();
      return;
    }
    Runnable rest = () -> inTurn(items.subList(1, items.size()), step, then);
    world.after(rough ? world.skewed(4_000) : 0, () -> step.accept(items.get(0), rest));
  }

  static Request.Publish publishOf(Hash build, long epoch, List<Note> notes) {
    List<Entry> entries = notes.stream().map(note -> note.entry(build, "")).toList();
    return new Request.Publish(build, epoch, entries, notes.stream().map(Note::chunk).toList());
  }

  void save(Request.Publish publish, Runnable then) {
    save(publish, any -> true, ATTEMPTS, then);
  }

  /** It saves only in the publish's epoch. */
  void save(Request.Publish publish, Predicate<SimNode> isReached, int attempts, Runnable then) {
    Map<Hash, Chunk> chunks = new HashMap<>();
    publish.chunks().forEach(chunk -> chunks.put(chunk.hash(), chunk));
    PublishAttempt attempt =
        new PublishAttempt(publish.entries(), chunks, members, publish.epoch());
    long endMs = world.nowMs() + ATTEMPT_MS;
    send(
        publish,
        isReached,
        answer -> {
          if (world.nowMs() < endMs && attempt.state() != PublishAttempt.State.SAVED) {
            attempt.answered(0, answer);
            if (attempt.state() == PublishAttempt.State.SAVED) {
              then.run();
            }
          }
        });
    world.after(
        ATTEMPT_MS,
        () -> {
          if (attempt.state() != PublishAttempt.State.SAVED && attempts > 1) {
            save(publish, isReached, attempts - 1, then);
          }
        });
  }
}
