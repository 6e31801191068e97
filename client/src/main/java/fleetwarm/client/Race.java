package fleetwarm.client;

import fleetwarm.client.Exchange.Stage;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Gets the answer to one request begun by any node. It asks one at a time, and adds the next when
 * that one fails, refuses or stays silent. A silent node stays in the race, so when all nodes are
 * merely slow no work is thrown away. While it waits for one, it asks the others again now and
 * then. Its {@link Budget} says how many it may ask. It is handed the time, and does no I/O.
 */
final class Race {
  /** A node, and the latest request to it. */
  static final class Runner {
    final int node;
    Exchange exchange;
    long askedNs;

    /** Why its first request failed. A later one may have too little time to learn that again. */
    @Nullable String problem;

    Runner(int node, Exchange exchange, long askedNs) {
      this.node = node;
      this.exchange = exchange;
      this.askedNs = askedNs;
    }
  }

  private static final long MS = 1_000_000;
  private static final long LONGEST_FAVOUR_NS = 1_000 * MS;

  /** With as much again at random, a fleet asks no more often than in any other outage. */
  private static final int AGAIN_MS = 400;

  /** A full node's places for single polls are mostly free again at once. */
  private static final int FULL_NODE_MS = 100;

  final Nodes nodes;

  /** How many requests it has made. */
  int asked;

  private final List<Integer> order;
  private final Budget budget;
  private final Request request;
  private final Class<? extends Answer> wanted;
  private final long deadlineNs;
  private final Random random;
  private final List<Runner> runners = new ArrayList<>();

  /** Those that are not asked just now, in the order in which they failed. */
  private final List<Runner> failed = new ArrayList<>();

  private @Nullable Exchange poll;
  private int pollWaitMs;
  private int leastSilenceMs;
  private boolean favoursTheFirst;
  private @Nullable Runner leader;

  /** When the favour for the first node ends, or else when a failed node is asked again. */
  private long dueNs;

  private boolean isLost;

  /** It is lost once all that it may ask have failed. */
  Race(
      Nodes nodes,
      List<Integer> order,
      Budget budget,
      Request request,
      Class<? extends Answer> wanted,
      long deadlineNs,
      Random random) {
    this.nodes = nodes;
    this.order = order;
    this.budget = budget;
    this.request = request;
    this.wanted = wanted;
    this.deadlineNs = deadlineNs;
    this.random = random;
  }

  /** All nodes in turn, beginning with {@code first % size}. */
  static List<Integer> inTurn(int first, int size) {
    List<Integer> order = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      order.add((first + i) % size);
    }
    return order;
  }

  /** Gives the first node a request that it may hold. Only the others must answer at once. */
  void beginWithPoll(Request.Follow itsRequest, int silenceMs, long nowNs) {
    pollWaitMs = Math.min(itsRequest.waitMs(), Heartbeat.INTERVAL_MS);
    poll = nodes.poll(order.get(0), itsRequest, silenceMs, deadlineNs);
    runners.add(new Runner(order.get(0), poll, nowNs));
    asked++;
  }

  /** For when the first node's answer is worth more. If another is quick, that costs no time. */
  void favourTheFirst() {
    favoursTheFirst = true;
  }

  /**
   * Takes no node for silent within so long, as that would cost a second connection to it. Instead
   * it asks one more than a minority at once.
   */
  void allowForLag(int lagMs) {
    leastSilenceMs = lagMs;
  }

  /** How much longer the winner has taken than it was asked to; 0 without a winner. */
  long latenessNs(long nowNs) {
    if (leader == null) {
      return 0;
    }
    long waitNs = leader.exchange.equals(poll) ? heldNs() + pollWaitMs * MS : 0;
    return nowNs - leader.askedNs - waitNs;
  }

  /** How long it has been asking one node more than a minority; 0 if it has asked fewer. */
  long soundNodesTimeNs(long nowNs) {
    int last = nodes.size() / 2;
    return last > 0 && runners.size() > last ? nowNs - runners.get(last).askedNs : 0;
  }

  /** Returns the winner once there is one. */
  @Nullable Runner step(long nowNs) {
    for (Runner runner : runners) {
      look(runner, nowNs);
    }
    if (leader != null) {
      Runner first = runners.get(0);
      boolean waits = favoursTheFirst && !first.equals(leader) && !failed.contains(first);
      return waits && nowNs - dueNs < 0 ? null : leader;
    }
    boolean isOverdue = !runners.isEmpty() && nowNs - deadlineNs - heldNs() >= 0;
    boolean hasAskedMore = false;
    while (!isOverdue && askNext(nowNs)) {
      hasAskedMore = true;
    }
    isLost = failed.size() == runners.size() || (isOverdue && isNoneAtWork());
    if (!isLost && !isOverdue && !hasAskedMore) {
      retry(nowNs);
    }
    return null;
  }

  /** When it needs its next step, unless an exchange changes sooner. */
  long wakeNs(long nowNs) {
    return leader != null ? dueNs : nowNs + nodes.silenceMs() * MS;
  }

  boolean isLost() {
    return isLost;
  }

  /** How many nodes it has asked. */
  int width() {
    return runners.size();
  }

  /** How many requests it has made beside a poll that fell silent. */
  int hedgesOfAPoll() {
    return poll != null && !failed.contains(runners.get(0)) ? asked - 1 : 0;
  }

  /** How long heartbeats have held its poll, by which the deadline has moved. */
  long heldNs() {
    return poll == null ? 0 : poll.heldNs;
  }

  /** What each node has done, in words for the user. */
  String problems() {
    List<String> problems = new ArrayList<>();
    for (Runner runner : runners) {
      problems.add(runner.problem != null ? runner.problem : runner.exchange.problem);
    }
    return String.join("; ", problems);
  }

  private void look(Runner runner, long nowNs) {
    Stage stage = runner.exchange.stage;
    if (stage == Stage.ANSWERED && settlesIt(runner.exchange.head)) {
      if (leader == null || runner.equals(runners.get(0))) {
        leader = runner;
        // The time that it took shows how busy all nodes are.
        dueNs = nowNs + Math.min(2 * (nowNs - runner.askedNs), LONGEST_FAVOUR_NS);
      }
    } else if ((stage == Stage.ANSWERED || stage == Stage.FAILED) && !failed.contains(runner)) {
      failed.add(runner);
      runner.problem = runner.problem != null ? runner.problem : runner.exchange.problem;
      dueNs = leader != null ? dueNs : afterAPause(nowNs);
      int delayMs = runner.exchange.delayMs;
      if (delayMs > FULL_NODE_MS && runner.exchange.isNodeFull && budget.trySpend(1, nowNs)) {
        delayMs = FULL_NODE_MS;
      }
      if (delayMs > 0) {
        budget.rest(runner.node, nowNs + (delayMs + random.nextInt(1 + delayMs / 2)) * MS);
      }
    }
  }

  /** A refusal is never large. Every node would refuse an invalid fetch. */
  private boolean settlesIt(@Nullable Answer head) {
    return head == null
        || wanted.isInstance(head)
        || (head instanceof Answer.Refused refused
            && refused.reason() == Answer.Reason.INVALID
            && wanted == Answer.Found.class);
  }

  /** Returns whether it has added a node. One more than a minority includes a sound one. */
  private boolean askNext(long nowNs) {
    int count = runners.size();
    if (count == order.size()
        || (count > 0 && !hasHadItsChance(count - 1, nowNs))
        || (count > 0 && budget.restNs(order.get(count), nowNs) > 0)
        || (count > nodes.size() / 2 && !budget.trySpend(priceAfter(count - 1), nowNs))) {
      return false;
    }
    runners.add(new Runner(order.get(count), ask(order.get(count)), nowNs));
    return true;
  }

  private int priceAfter(int place) {
    return failed.contains(runners.get(place)) ? 1 : Budget.HEDGE_TOKENS;
  }

  private void retry(long nowNs) {
    boolean isNextDue = hasHadItsChance(runners.size() - 1, nowNs);
    if (!isNextDue && runners.size() < order.size()) {
      return;
    }
    if (isNextDue && runners.get(0).exchange.isHeld && !failed.contains(runners.get(0))) {
      askAgain(runners.get(0), nowNs); // A proxy may be dropping its heartbeats.
      return;
    }
    for (int i = 0; i < failed.size() && nowNs - dueNs >= 0; i++) {
      if (budget.restNs(failed.get(i).node, nowNs) == 0) {
        askAgain(failed.remove(i), nowNs);
        dueNs = afterAPause(nowNs);
      }
    }
  }

  private boolean hasHadItsChance(int place, long nowNs) {
    Runner runner = runners.get(place);
    Stage stage = runner.exchange.stage;
    boolean isHurried =
        leastSilenceMs > 0 && place < nodes.size() / 2 && !runner.exchange.equals(poll);
    return stage == Stage.SILENT
        || isHurried
        || failed.contains(runner)
        || (stage == Stage.BLOCKED && nowNs - runner.askedNs >= nodes.silenceMs() * MS);
  }

  private void askAgain(Runner runner, long nowNs) {
    runner.exchange = ask(runner.node);
    runner.askedNs = nowNs;
  }

  private Exchange ask(int node) {
    int silenceMs = Math.max((asked++ == 0 ? 1 : 2) * nodes.silenceMs(), leastSilenceMs);
    return nodes.ask(node, request, silenceMs, deadlineNs + heldNs());
  }

  /** Every other exchange keeps its own deadline, and may only be waiting for a core. */
  private boolean isNoneAtWork() {
    for (Runner runner : runners) {
      if (!failed.contains(runner) && runner.exchange.stage != Stage.BLOCKED) {
        return false;
      }
    }
    return true;
  }

  private long afterAPause(long nowNs) {
    return nowNs + (AGAIN_MS + random.nextInt(AGAIN_MS)) * MS;
  }
}
