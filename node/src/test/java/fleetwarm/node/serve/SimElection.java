package fleetwarm.node.serve;

import fleetwarm.client.Bidder;
import fleetwarm.protocol.Answer.Casting;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Request.Bid;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** The real {@link Election}s of five nodes and real {@link Bidder}s, on a simulated network. */
final class SimElection {
  static final int NODES = 5;
  static final int LOST = -1;

  private static final int LOOK_MS = 50;
  private static final int PULL_MS = 500;

  private record Event(long atMs, long order, Runnable action) {}

  /** One JVM, with what its candidacy's thread does. */
  final class Instance {
    final Bidder bidder;
    boolean isCutOff;
    long chosenAtMs = -1;

    Instance(boolean maySeed) {
      bidder = new Bidder(build, "", maySeed, new Random(random.nextLong()), nowMs);
    }

    private void look() {
      if (nowMs < bidder.dueMs()) {
        after(Math.min(bidder.dueMs() - nowMs, 20 * LOOK_MS), this::look);
      } else {
        new Asking(this).send();
      }
    }
  }

  /** One bid, until its answers are there or its time is up. */
  private final class Asking {
    private final Instance instance;
    private final Bid bid;
    private final List<Casting> answers = new ArrayList<>();
    private final boolean isForAll;
    private boolean isOver;

    Asking(Instance instance) {
      this.instance = instance;
      bid = instance.bidder.speak(nowMs);
      isForAll = instance.bidder.isForAll();
    }

    /** A bid for any one node goes on to the next after a silence, as in a race. */
    void send() {
      int first = random.nextInt(NODES);
      for (int i = 0; i < NODES; i++) {
        int node = (first + i) % NODES;
        after(isForAll ? 0 : 200L * i, () -> sendTo(node));
      }
      after(instance.bidder.patienceMs(), this::end);
    }

    private void sendTo(int node) {
      if (!isOver || isForAll) {
        bids++;
        travel(node, () -> answer(node));
      }
    }

    private void answer(int node) {
      if (nowMs < listensUntilMs[node] && !bid.stance().holdsAPlace()) {
        return;
      }
      pull(node);
      int rank = Elections.rank(bid, node, Arrays.asList(isInTouch));
      if (!bid.stance().isOfASeeder()) {
        nodes[node].learn(Round.of(stamps[node]), nowMs);
        nodes[node].reseed(request);
      }
      Casting answer = nodes[node].hear(bid, rank, () -> hasCode, nowMs);
      if (bid.stance().isOfASeeder() && hasCode) {
        nodes[node].learn(Round.of(stamps[node]), nowMs);
        stamp(node);
      }
      travel(node, () -> take(answer));
    }

    private void travel(int node, Runnable arrival) {
      int delay = instance.isCutOff ? LOST : delayMs.applyAsInt(node);
      if (delay != LOST) {
        after(delay, arrival);
      }
    }

    private void take(Casting answer) {
      if (!isOver) {
        answers.add(answer);
        if (!isForAll || answers.size() == NODES || answer.verdict() == Casting.Verdict.CHOSEN) {
          end();
        }
      }
    }

    private void end() {
      if (!isOver) {
        isOver = true;
        instance.bidder.hear(bid, answers, answers.size() == NODES, nowMs);
        if (instance.chosenAtMs < 0 && instance.bidder.isChosen()) {
          instance.chosenAtMs = nowMs;
        }
        instance.look();
      }
    }
  }

  final Random random;

  /** Whether its peers hear each node. */
  final Boolean[] isInTouch = new Boolean[NODES];

  final List<Instance> instances = new ArrayList<>();

  /** Of one message to or from a node, or {@link #LOST}. */
  IntUnaryOperator delayMs = node -> 1;

  /** Otherwise every write of a round is refused, so that no test passes by the store's help. */
  boolean writesStamps;

  /** The build's latest call to be seeded again. */
  int request;

  boolean hasCode;
  long nowMs;
  long bids;

  private final Hash build;
  private final Election[] nodes = new Election[NODES];
  private final long[] stamps = new long[NODES];
  private final long[] stampedAtMs = new long[NODES];
  private final long[] listensUntilMs = new long[NODES];
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::order));
  private long order;

  SimElection(long seed) {
    random = new Random(seed);
    build = Hash.of(new byte[] {(byte) seed});
    Arrays.setAll(nodes, node -> new Election());
    Arrays.fill(isInTouch, true);
  }

  /** A node that is in touch has what the others had some time ago. */
  private void pull(int node) {
    for (int peer = 0; peer < NODES; peer++) {
      long stamp = stamps[peer];
      if (isInTouch[node]
          && isInTouch[peer]
          && stamp > stamps[node]
          && nowMs - stampedAtMs[peer] >= PULL_MS) {
        stamps[node] = stamp;
      }
    }
  }

  private void stamp(int node) {
    if (writesStamps && nodes[node].round().number() > stamps[node]) {
      stamps[node] = nodes[node].round().number();
      stampedAtMs[node] = nowMs;
    }
  }

  /** It forgets all, and takes no question for a while, as {@link Elections} has it. */
  void restart(int node) {
    nodes[node] = new Election();
    listensUntilMs[node] = nowMs + Elections.LISTEN_MS;
  }

  /** Whether some node has stored that the latest request has been met. */
  boolean isSeeded() {
    return Arrays.stream(stamps)
        .mapToObj(Round::of)
        .anyMatch(round -> round.isDone() && round.request() >= request);
  }

  /** The node of this rank, while all are in touch. */
  int node(int rank) {
    return Math.floorMod(Math.floorMod(build.prefix(), NODES) + rank, NODES);
  }

  /** They all start within a second. */
  List<Instance> start(int count, boolean maySeed) {
    List<Instance> started =
        IntStream.range(0, count).mapToObj(i -> new Instance(maySeed)).toList();
    started.forEach(instance -> after(random.nextInt(1_000), instance::look));
    instances.addAll(started);
    return started;
  }

  /** All that have ever been chosen. */
  List<Instance> seeders() {
    return instances.stream().filter(instance -> instance.bidder.isChosen()).toList();
  }

  void run(long ms) {
    long endMs = nowMs + ms;
    while (!events.isEmpty() && events.element().atMs <= endMs) {
      Event event = events.remove();
      nowMs = event.atMs;
      event.action.run();
    }
    nowMs = endMs;
  }

  private void after(long ms, Runnable action) {
    events.add(new Event(nowMs + ms, order++, action));
  }
}
