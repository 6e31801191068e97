package fleetwarm.node.sim;

import fleetwarm.client.PublishAttempt;
import fleetwarm.client.admin.RetireAttempt;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Receipt;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Clients that publish and retire, by the real rules for counting a majority. No attempt has a
 * deadline, as for a client whose clock stands still.
 */
final class Writers {
  static final List<Hash> BUILDS = List.of(Hash.of(new byte[] {1}), Hash.of(new byte[] {2}));

  /** The longest delay of a message, and a hold by the slowest clock. */
  private static final long RETIRE_SETTLES_MS = 12_000;

  /** While set, a client's messages are often lost or very late. */
  boolean rough = true;

  /** Told of each node that has just acknowledged: the worst moment for it to fail. */
  Consumer<SimNode> onAcknowledged = node -> {};

  /** The machines that the next publisher takes for the members, by their numbers. */
  Supplier<List<Integer>> list;

  private final World world;
  private final Promises promises;
  private final List<SimNode> nodes;
  private final int twice;
  private final List<Request.Publish> recorded = new ArrayList<>();
  private final Map<Hash, Chunk> chunks = new HashMap<>();
  private final List<Entry> made = new ArrayList<>();
  private final Map<Hash, Long> epochs = new HashMap<>();
  private final List<Request.Retire> recordedRetires = new ArrayList<>();
  private final Map<Hash, Long> lastRetireEndMs = new HashMap<>();
  private final Map<PublishAttempt, List<Integer>> addressesOf = new HashMap<>();
  private long lastArrivalMs;

  Writers(World world, List<SimNode> nodes, Promises promises) {
    this.world = world;
    this.promises = promises;
    this.nodes = nodes;
    list = () -> nodes.stream().map(node -> node.index).toList();
    twice = world.random.nextInt(nodes.size());
  }

  /** One node is known under two addresses, and a name may still lead to an earlier machine. */
  SimNode at(int address) {
    SimNode named = nodes.get(address < nodes.size() ? address : twice);
    return named.twin != null && world.chance(0.5) ? named.twin : named;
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
            : at(list.get().get(0)).inspect().build(build).id().epoch());
  }

  private PublishAttempt attempt(List<Entry> entries, long epoch) {
    List<Integer> addresses = new ArrayList<>(list.get());
    addresses.add(nodes.size());
    PublishAttempt attempt = new PublishAttempt(entries, chunks, addresses.size(), epoch);
    addressesOf.put(attempt, addresses);
    Request.Publish request = attempt.request();
    entries.forEach(entry -> promises.onOffered(new BuildId(request.fingerprint(), epoch), entry));
    promises.onBegun(attempt);
    // A publisher may be paused between one address and the next.
    int pausedAt =
        rough && world.chance(0.15) ? world.random.nextInt(nodes.size()) : Integer.MAX_VALUE;
    long pauseMs = world.random.nextLong(6_000);
    for (int address = 0; address < addresses.size(); address++) {
      int to = address;
      deliver(address < pausedAt ? 0 : pauseMs, () -> send(attempt, to, request));
    }
    return attempt;
  }

  /** Sends again what an eavesdropper has recorded. */
  void replay() {
    if (!recorded.isEmpty()) {
      Request.Publish request = world.anyOf(recorded);
      SimNode node = world.anyOf(nodes);
      carry(() -> arrive(node, request, answer -> {}));
    }
  }

  /** The same, for a step of a retire. */
  void replayRetire() {
    if (!recordedRetires.isEmpty()) {
      Request.Retire request = world.anyOf(recordedRetires);
      lastRetireEndMs.merge(request.fingerprint(), world.nowMs(), Math::max);
      sendToAll(request, node -> true, answer -> {});
    }
  }

  private Hash chunk(int content) {
    Chunk chunk = Chunk.of(new byte[] {(byte) content, (byte) (content >> 8)});
    chunks.put(chunk.hash(), chunk);
    return chunk.hash();
  }

  private void send(PublishAttempt attempt, int address, Request.Publish request) {
    SimNode node = at(addressesOf.get(attempt).get(address));
    recorded.add(request);
    Consumer<Answer> reply =
        answer -> {
          carry(() -> hear(attempt, address, request, answer));
          if (answer instanceof Answer.Published published && published.missing().isEmpty()) {
            onAcknowledged.accept(node);
          }
        };
    carry(() -> arrive(node, request, reply));
  }

  private void arrive(SimNode node, Request.Publish request, Consumer<Answer> reply) {
    node.run(
        () -> {
          Hash build = request.fingerprint();
          long epoch =
              world.bug == Bug.PUBLISH_IN_ANY_EPOCH
                  ? node.store.build(build).id().epoch()
                  : request.epoch();
          node.replica.publish(
              new Request.Publish(build, epoch, request.entries(), request.chunks()), reply);
        });
  }

  private void hear(PublishAttempt attempt, int address, Request.Publish request, Answer answer) {
    boolean wasSaved = attempt.state() == PublishAttempt.State.SAVED;
    Request.Publish more = attempt.answered(address, asHeard(address, answer));
    epochs.put(request.fingerprint(), attempt.epoch());
    if (more != null) {
      send(attempt, address, more);
    } else if (!wasSaved && attempt.state() == PublishAttempt.State.SAVED) {
      for (Entry entry : request.entries()) {
        world.trace("saved " + entry + " in epoch " + attempt.epoch());
        promises.onSaved(entry, attempt);
      }
    }
  }

  private Answer asHeard(int address, Answer answer) {
    if (world.bug == Bug.COUNT_ACROSS_GENERATIONS && answer instanceof Answer.Published told) {
      Receipt said = told.receipt();
      Member heard = new Member(1, 3, said.member().index());
      return new Answer.Published(
          new Receipt(heard, said.epoch(), said.incarnations(), said.confirmed()), told.missing());
    }
    boolean byAddress = world.bug == Bug.COUNT_A_NODE_TWICE;
    if ((byAddress || world.bug == Bug.COUNT_ACKNOWLEDGEMENT_FROM_BEFORE_WIPE)
        && answer instanceof Answer.Published told) {
      Member said = told.receipt().member();
      Member heard =
          new Member(said.cluster(), said.clusterSize(), byAddress ? address : said.index());
      return new Answer.Published(
          new Receipt(heard, told.receipt().epoch(), List.of(), true), told.missing());
    }
    return answer;
  }

  /** Pins the second build, for good. */
  void pin() {
    Hash build = BUILDS.get(1);
    Note note = BuildNotes.NONE.pin();
    chunks.put(note.chunk().hash(), note.chunk());
    attempt(List.of(note.entry(build, "")), epochs.getOrDefault(build, 0L));
  }

  void retire() {
    retire(() -> {}, node -> true);
  }

  /** Its votes, and what it sends after them, reach only some nodes. */
  void retire(Runnable onVote, Predicate<SimNode> hearsVotes) {
    Hash build = world.anyOf(BUILDS);
    SimRetirer retirer =
        new SimRetirer(
            world,
            build,
            (request, hear) ->
                sendToAll(request, request.tokens().isEmpty() ? node -> true : hearsVotes, hear));
    RetireAttempt attempt = retirer.attempt;
    retirer.onVote =
        () -> {
          promises.onVote(attempt, new BuildId(build, attempt.epoch()));
          onVote.run();
        };
    retirer.onOutcome =
        state -> {
          if (state == RetireAttempt.State.RETIRED) {
            promises.onRetired(new BuildId(build, attempt.epoch() + 1));
          }
        };
    long patienceMs = world.chance(0.5) ? world.random.nextLong(1_000) : 4_000;
    lastRetireEndMs.merge(build, world.nowMs() + patienceMs, Math::max);
    retirer.start(patienceMs);
  }

  /** Whether a hold or a vote may be open, though all nodes have been in touch. */
  boolean mayBeRetiring(Hash build) {
    return world.nowMs()
        < lastRetireEndMs.getOrDefault(build, -RETIRE_SETTLES_MS) + RETIRE_SETTLES_MS;
  }

  private void sendToAll(
      Request.Retire request, Predicate<SimNode> reached, Consumer<Answer> hear) {
    recordedRetires.add(request);
    for (int address = 0; address <= nodes.size(); address++) {
      SimNode node = at(address);
      if (reached.test(node)) {
        carry(() -> arrive(node, request, answer -> carry(() -> hear.accept(answer))));
      }
    }
  }

  private void arrive(SimNode node, Request.Retire request, Consumer<Answer> reply) {
    boolean isVote = request.step() == Request.Retire.Step.VOTE;
    node.run(
        () -> {
          if (isVote && world.bug == Bug.RETIRE_ON_ONE_VOTE) {
            node.store.raiseEpoch(new BuildId(request.fingerprint(), request.epoch() + 1));
          }
          node.replica.retire(
              request,
              build -> describe(node, build),
              answer -> {
                reply.accept(answer);
                if (isVote) {
                  onAcknowledged.accept(node);
                }
              });
        });
  }

  private NodeStatus.Build describe(SimNode node, Holding build) {
    boolean pinned =
        world.bug != Bug.RETIRE_WITHOUT_THE_PINS
            && !node.store.shelf().listings(build.id(), Note.Kind.PIN.routine()).isEmpty();
    BuildNotes notes = pinned ? new BuildNotes(List.of(BuildNotes.NONE.pin())) : BuildNotes.NONE;
    return new NodeStatus.Build(build.id().fingerprint(), build.id().epoch(), 0, 0, 0, 0, notes);
  }

  void carry(Runnable arrive) {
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
