package fleetwarm.node.sim;

import fleetwarm.client.PublishAttempt;
import fleetwarm.client.Quorum;
import fleetwarm.node.store.BuildId;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.Receipt;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Clients that publish and retire, by the real rules for counting a majority. */
final class Writers {
  static final List<Hash> BUILDS = List.of(Hash.of(new byte[] {1}), Hash.of(new byte[] {2}));

  /** While set, a client's messages are often lost or very late. */
  boolean rough = true;

  /** Told of each node that has just acknowledged: the worst moment for it to fail. */
  Consumer<SimNode> onAcknowledged = node -> {};

  private final World world;
  private final Promises promises;
  private final List<SimNode> addresses;
  private final Map<Hash, Chunk> chunks = new HashMap<>();
  private final List<Entry> made = new ArrayList<>();
  private final Map<Hash, Long> epochs = new HashMap<>();
  private long lastArrivalMs;

  Writers(World world, List<SimNode> nodes, Promises promises) {
    this.world = world;
    this.promises = promises;
    addresses = new ArrayList<>(nodes);
    // One node is known under two addresses.
    addresses.add(world.anyOf(nodes));
  }

  /** Publishes a new entry, now and then together with an old one. */
  PublishAttempt publish() {
    Hash build = world.anyOf(BUILDS);
    Label label = new Label(build, "routine " + made.size() % 5, "", 1, 1);
    List<Hash> parts = List.of(chunk(-1), chunk(-2 - world.random.nextInt(6)));
    Entry entry = Entry.of(label, chunk(made.size()), parts);
    made.add(entry);
    Entry old = world.anyOf(made);
    boolean again = old.label().fingerprint().equals(build) && world.chance(0.4);
    List<Entry> entries = again ? List.of(old, entry) : List.of(entry);
    return attempt(
        entries,
        rough
            ? epochs.getOrDefault(build, 0L)
            : addresses.get(0).inspect().build(build).id().epoch());
  }

  private PublishAttempt attempt(List<Entry> entries, long epoch) {
    PublishAttempt attempt = new PublishAttempt(entries, chunks, addresses.size(), epoch);
    entries.forEach(
        entry -> promises.onOffered(new BuildId(entry.label().fingerprint(), epoch), entry));
    long deadlineMs =
        world.bug == Bug.UNBOUNDED_ATTEMPT ? Long.MAX_VALUE : world.nowMs() + Limits.ATTEMPT_MS;
    for (int address = 0; address < addresses.size(); address++) {
      send(attempt, address, attempt.request(), deadlineMs);
    }
    return attempt;
  }

  private Hash chunk(int content) {
    Chunk chunk = Chunk.of(new byte[] {(byte) content, (byte) (content >> 8)});
    chunks.put(chunk.hash(), chunk);
    return chunk.hash();
  }

  private void send(PublishAttempt attempt, int address, Request.Publish request, long deadlineMs) {
    SimNode node = addresses.get(address);
    Consumer<Answer> reply =
        answer -> {
          carry(
              () -> {
                if (world.nowMs() < deadlineMs) {
                  hear(attempt, address, request, answer, deadlineMs);
                }
              });
          if (answer instanceof Answer.Published published && published.missing().isEmpty()) {
            onAcknowledged.accept(node);
          }
        };
    carry(() -> node.run(() -> node.replica.publish(request, reply)));
  }

  private void hear(
      PublishAttempt attempt,
      int address,
      Request.Publish request,
      Answer answer,
      long deadlineMs) {
    boolean wasSaved = attempt.state() == PublishAttempt.State.SAVED;
    Request.Publish more = attempt.answered(address, asHeard(address, answer));
    epochs.put(request.fingerprint(), attempt.epoch());
    if (more != null) {
      send(attempt, address, more, deadlineMs);
    } else if (!wasSaved && attempt.state() == PublishAttempt.State.SAVED) {
      for (Entry entry : request.entries()) {
        world.trace("saved " + entry + " in epoch " + attempt.epoch());
        promises.onSaved(entry, attempt.epoch());
      }
    }
  }

  private Answer asHeard(int address, Answer answer) {
    if (world.bug == Bug.COUNT_A_NODE_TWICE && answer instanceof Answer.Published told) {
      Receipt receipt = told.receipt();
      Member byAddress =
          new Member(receipt.member().cluster(), receipt.member().clusterSize(), address);
      return new Answer.Published(
          new Receipt(byAddress, receipt.epoch(), List.of(), true), told.missing());
    }
    return answer;
  }

  /** Raises a build's epoch by one from what some node has. */
  void retire() {
    Hash build = world.anyOf(BUILDS);
    BuildId next =
        new BuildId(build, world.anyOf(addresses).inspect().build(build).id().epoch() + 1);
    world.trace("retiring to " + next);
    promises.onRetireSent(next);
    Quorum quorum = new Quorum();
    long deadlineMs = world.nowMs() + Limits.ATTEMPT_MS;
    Consumer<Answer> hear =
        answer -> {
          if (answer instanceof Receipt done && world.nowMs() < deadlineMs && quorum.add(done)) {
            promises.onRetired(next);
          }
        };
    Request.Retire request = new Request.Retire(build, next.epoch());
    for (SimNode node : addresses) {
      carry(
          () ->
              node.run(
                  () -> node.replica.retire(request, answer -> carry(() -> hear.accept(answer)))));
    }
  }

  private void carry(Runnable arrive) {
    if (!rough) {
      deliver(world.skewed(10), arrive);
    } else if (world.chance(0.85)) {
      deliver(world.chance(0.2) ? world.random.nextInt(4_500) : world.skewed(50), arrive);
    }
  }

  private void deliver(long delayMs, Runnable arrive) {
    lastArrivalMs = Math.max(lastArrivalMs, world.nowMs() + delayMs);
    world.after(delayMs, arrive);
  }

  boolean hasMessagesUnderWay() {
    return lastArrivalMs > world.nowMs();
  }
}
