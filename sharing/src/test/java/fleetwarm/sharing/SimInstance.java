package fleetwarm.sharing;

import fleetwarm.claims.Ledger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;

/**
 * A busy instance with one core: the real machine under a model of the small runtime. Only
 * interpreted calls are played one by one.
 */
final class SimInstance {
  static final int HOT_CALLS = 32;

  private static final Compiled<Flags> CODE = Flags.Code.of(new byte[0]);

  /**
   * The host warms up the optimizer. This is what that adds whenever the work so far grows e-fold.
   */
  private static final double COLD_NS = 250e6;

  private static final double FIRST_WORK_NS = 5e6;

  final long startNs;
  double lostNs;
  int flowCompiles;
  int helperCompiles;
  long longestWaitNs;
  long mostHeldBytes;

  private final SimService service;
  private final SimTransport transport;
  private final Random random;
  private final double speed;
  private final long budgetBytes;
  private final List<Routine> queue = new ArrayList<>();
  private final Calls flowCalls = new Calls();
  private final Calls helperCalls = new Calls();
  private Sharing<Flags> sharing;
  private Routine compiling;
  private Turn compilingTurn;
  private double compileLeftNs;
  private double compiledNs;
  private double debtNs;
  private double interpretedShare = 1;
  private int helpersWithCode;
  private long nowNs;

  /** The routines with no code, by the request in which each is next called. */
  private static final class Calls {
    final PriorityQueue<Routine> next =
        new PriorityQueue<>(Comparator.comparingDouble(routine -> routine.nextCall));
    double requests;
  }

  SimInstance(SimService service, SimCache cache, long startNs, long budgetBytes, Random random) {
    this.service = service;
    this.startNs = startNs;
    this.budgetBytes = budgetBytes;
    this.random = random;
    speed = 0.7 + 0.6 * random.nextDouble();
    long firstAnswerNs = startNs + (long) (random.nextDouble() * 400 * Bench.MS);
    transport = new SimTransport(this, cache, firstAnswerNs);
  }

  void advance(long fromNs, long tickNs) {
    nowNs = fromNs;
    if (sharing == null) {
      start();
    }
    int delivered = transport.advance(nowNs);
    debtNs += delivered * service.entryNs;
    while (sharing.work(nowNs)) {}
    if (delivered > 0) {
      Map<String, Number> statistics = new HashMap<>();
      sharing.addStatistics(statistics);
      mostHeldBytes = Math.max(mostHeldBytes, statistics.get("entries_held_bytes").longValue());
    }
    double cpuNs = tickNs * speed;
    double paidNs = Math.min(debtNs, cpuNs / 2);
    debtNs -= paidNs;
    cpuNs -= paidNs;
    cpuNs -= compile(cpuNs / 2);
    lostNs += tickNs - serve(cpuNs) * service.compiledNs / speed;
  }

  private void start() {
    Flags world = new Flags();
    Sharing.Wiring wiring = new Sharing.Wiring(transport, () -> {}, budgetBytes, random);
    sharing = Sharing.start(new Ledger<>(world, world), new Observer<>() {}, wiring, nowNs);
    for (int i = 0; i < service.routines(); i++) {
      new Routine(i).expectCall();
    }
  }

  /** Returns how many requests the time was enough for. */
  private double serve(double cpuNs) {
    double saved = SimService.HELPERS_SAVE * helpersWithCode / service.helpers;
    double share = Math.max(0, interpretedShare);
    double requests = cpuNs / (service.compiledNs + share * service.interpretedNs * (1 - saved));
    play(flowCalls, requests);
    play(helperCalls, requests * share);
    return requests;
  }

  private void play(Calls calls, double requests) {
    calls.requests += requests;
    while (!calls.next.isEmpty() && calls.next.peek().nextCall <= calls.requests) {
      calls.next.remove().call();
    }
  }

  /** Returns the time that it used. */
  private double compile(double cpuNs) {
    double leftNs = cpuNs;
    while (leftNs > 0 && (compiling != null || takeNext())) {
      double spentNs = Math.min(leftNs, compileLeftNs);
      leftNs -= spentNs;
      compileLeftNs -= spentNs;
      if (compileLeftNs <= 0) {
        compiling.finish(compilingTurn);
        compiling = null;
      }
    }
    return cpuNs - leftNs;
  }

  private boolean takeNext() {
    queue.removeIf(routine -> routine.turn == null);
    compiling =
        queue.stream()
            .filter(routine -> routine.turn.notBeforeNs() <= nowNs)
            .min(
                Comparator.<Routine>comparingInt(routine -> -routine.band())
                    .thenComparingInt(routine -> routine.turn.lot()))
            .orElse(null);
    if (compiling == null) {
      return false;
    }
    queue.remove(compiling);
    compilingTurn = compiling.turn;
    double warmNs = compiling.isFlow ? service.flowCompileNs : service.helperCompileNs;
    compileLeftNs = warmNs + COLD_NS * Math.log1p(warmNs / (compiledNs + FIRST_WORK_NS));
    compiledNs += warmNs;
    return true;
  }

  private final class Routine implements Installer<Flags> {
    final int number;
    final boolean isFlow;
    Slot<Flags> slot;
    Turn turn;
    double nextCall;
    int heat;
    boolean expected;

    Routine(int number) {
      this.number = number;
      isFlow = number < service.flows;
    }

    void expectCall() {
      Calls calls = isFlow ? flowCalls : helperCalls;
      double share = isFlow ? service.shares[number] : SimService.HELPER_SHARE;
      nextCall += random.nextExponential() / share;
      expected = true;
      calls.next.add(this);
    }

    void call() {
      expected = false;
      if (slot == null) {
        slot = sharing.want(service.names[number], this);
      }
      if (slot.fill()) {
        return;
      }
      heat++;
      if (heat >= HOT_CALLS && (turn == null || turn.grade() == Grade.EARLY)) {
        request(slot.turnWhenHot(nowNs));
        longestWaitNs = Math.max(longestWaitNs, turn.notBeforeNs() - nowNs);
      } else if (turn == null) {
        request(slot.turnWhenWarm((double) heat / HOT_CALLS, nowNs));
      }
      expectCall();
    }

    private void request(Turn next) {
      if (turn == null && next != null) {
        queue.add(this);
      }
      turn = next;
    }

    int band() {
      return (Long.SIZE - Long.numberOfLeadingZeros((long) heat * turn.instances())) / 3;
    }

    void finish(Turn taken) {
      flowCompiles += isFlow ? 1 : 0;
      helperCompiles += isFlow ? 0 : 1;
      turn = null;
      slot.submit(CODE, taken, heat, nowNs);
    }

    @Override
    public Outcome install(Candidate<Flags> candidate) {
      count(1);
      turn = null;
      return Outcome.INSTALLED;
    }

    @Override
    public void discard() {
      count(-1);
      heat = 0;
      if (!expected) {
        nextCall = (isFlow ? flowCalls : helperCalls).requests;
        expectCall();
      }
    }

    private void count(int sign) {
      interpretedShare -= isFlow ? sign * service.shares[number] : 0;
      helpersWithCode += isFlow ? 0 : sign;
    }
  }
}
