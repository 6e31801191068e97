package fleetwarm.app.tiering;

import fleetwarm.claims.Ticket;
import fleetwarm.client.CacheClient;
import fleetwarm.optimizer.Optimizer;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.exec.Tier;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Counts heat, asks for compiles, and runs the gate in short slices on the guest thread. */
public final class Tiering implements Tier {
  /** How many calls, or backward jumps, the interpreter makes between two reports. */
  private static final int CALLS_PER_REPORT = 8;

  private static final int JUMPS_PER_REPORT = 64;

  /** This many backward jumps warm a routine as much as one call. */
  private static final int JUMPS_PER_CALL = 8;

  /** A routine that callers have inlined must be this much hotter to get code of its own. */
  private static final int INLINED_FACTOR = 8;

  /** In a crowd, those whose turn it is compile a unit at this fraction of its heat. */
  private static final int WARM_FACTOR = 8;

  private static final int UNITS_PER_SLICE = 16;

  final Crowd crowd = new Crowd();

  private final Machine machine;
  private final Policy policy;
  private final @Nullable Cache cache;
  private final @Nullable Drafts drafts;
  private final Runnable wake;
  private final Tally tally = new Tally();
  private final Gate gate;
  private final Compiler compiler;
  private final Map<String, Unit> units = new HashMap<>();

  /** Holds {@link Compiler.Compiled} and {@link Offer}s. */
  private final Queue<Object> mailbox = new ConcurrentLinkedQueue<>();

  /** Code that is installed now, and the claims that it relies on. */
  public record Installed(
      String name, LinkedCode code, boolean fromCache, Ticket<Modules> ticket) {}

  private Tiering(
      Machine machine,
      Policy policy,
      Executor compiles,
      @Nullable Cache cache,
      Runnable wake,
      boolean timed) {
    Optimizer optimizer = new Optimizer(machine.modules);
    this.machine = machine;
    this.policy = policy;
    this.cache = cache;
    this.drafts = cache == null ? null : new Drafts(cache, crowd);
    this.wake = wake;
    this.gate = new Gate(machine.modules, tally, new CpuClock(timed));
    this.compiler = new Compiler(this, optimizer, compiles, drafts);
  }

  /**
   * Starts tiering for an instance.
   *
   * @param cache called once, on another thread; null for a cache-free instance
   * @param wake called on other threads when {@link #work} has something to do
   * @param timed whether anybody can read the statistics, so that validation is worth timing
   */
  public static Tiering start(
      Guest guest,
      @Nullable Callable<CacheClient.Config> cache,
      Runnable wake,
      PrintStream log,
      boolean timed) {
    Cache fleet = cache == null ? null : new FleetCache(cache, log);
    return new Tiering(guest.machine(), Policy.standard(), new CompileThread(), fleet, wake, timed)
        .attach();
  }

  /**
   * Starts tiering whose compiles run, one at a time, when and where {@code compiles} runs them.
   */
  public static Tiering start(
      Guest guest, Policy policy, Executor compiles, @Nullable Cache cache, Runnable wake) {
    return new Tiering(guest.machine(), policy, compiles, cache, wake, /* timed= */ false).attach();
  }

  private Tiering attach() {
    machine.setTier(this);
    if (cache != null) {
      cache.start(this);
    }
    return this;
  }

  /** Hands over entries from the cache. Any thread may call this. */
  public void offer(List<Offer> offers) {
    mailbox.addAll(offers);
    wake.run();
  }

  void post(Compiler.Compiled compiled) {
    mailbox.add(compiled);
    wake.run();
  }

  /** Does one short slice of the gate's work, and tells whether more is waiting. */
  public boolean work() {
    return hasWork() && slice();
  }

  private boolean hasWork() {
    return !mailbox.isEmpty() || gate.hasDue();
  }

  private boolean slice() {
    for (int budget = UNITS_PER_SLICE; budget > 0; ) {
      Unit due = gate.nextDue();
      Object message = due == null ? mailbox.poll() : null;
      if (message instanceof Offer offer) {
        budget -= file(offer) ? 1 : 0;
      } else if (message instanceof Compiler.Compiled compiled) {
        finish(compiled);
        budget--;
      } else if (due == null) {
        return false;
      } else {
        gate.fill(due);
        budget--;
      }
    }
    return hasWork();
  }

  /**
   * Leaves an offer for its unit's next call, unless it can spare a compile or a publish now. Tells
   * whether that may have taken a check of claims.
   */
  private boolean file(Offer offer) {
    Unit unit = unit(offer.name());
    unit.addOffer(offer);
    tally.received++;
    boolean hadDraft = unit.draft != null;
    gate.reviewDraft(unit);
    if (unit.queued) {
      gate.schedule(unit);
    } else if (unit.routine != null) {
      unit.askForAttention();
    }
    return hadDraft;
  }

  private void finish(Compiler.Compiled compiled) {
    Unit unit = compiled.unit();
    Optimizer.Result result = compiled.result();
    unit.queued = false;
    unit.heat = 0;
    if (result == null) {
      unit.uncompilable = true;
    } else if (unit.installed == null) {
      gate.admit(unit, new Payload(compiled.revision(), result.code()), result);
      for (Routine callee : result.inlined()) {
        if (callee.tieringState instanceof Unit inlined && inlined != unit) {
          inlined.inlined = true;
        }
      }
    }
    unit.draft = compiled.draft();
    gate.reviewDraft(unit);
  }

  @Override
  public void called(Routine routine) {
    Unit unit = unitOf(routine);
    for (int i = 0; i < unit.loops.size(); i++) {
      Unit loop = unit.loops.get(i);
      loop.heat = loop.queued ? loop.heat : 0; // Only a long call makes a loop worth entering.
    }
    unit.heat += unit.callsGranted + 1;
    int step = Math.min(CALLS_PER_REPORT, policy.hotCalls());
    boolean hurry = unit.heat < step && crowd.size() > 1; // Its turn may come within a few calls.
    unit.callsGranted = hurry ? 0 : step - 1;
    routine.callsUntilAttention = unit.callsGranted;
    attend(unit);
  }

  @Override
  public @Nullable LinkedCode looping(Routine routine, int pc) {
    Unit whole = unitOf(routine);
    Unit loop = loopOf(whole, pc);
    loop.heat += whole.jumpsGranted + 1;
    whole.heat += whole.installed == null ? whole.jumpsGranted / JUMPS_PER_CALL : 0;
    attend(loop);
    Candidate installed = loop.installed;
    whole.jumpsGranted = installed != null ? 0 : Math.min(JUMPS_PER_REPORT, policy.hotJumps()) - 1;
    routine.jumpsUntilAttention = whole.jumpsGranted;
    return installed == null ? null : installed.linked;
  }

  private void attend(Unit unit) {
    work();
    gate.fill(unit);
    unit.heat = Math.min(unit.heat, Integer.MAX_VALUE / 2);
    if (unit.installed == null && !unit.queued && !unit.uncompilable) {
      considerCompile(unit);
    }
  }

  private void considerCompile(Unit unit) {
    boolean warm = isWarm(unit);
    if (warm && !unit.warm) {
      unit.wantedNs = System.nanoTime();
    }
    unit.warm = warm;
    if (isHot(unit)) {
      if (cache != null && unit.wasInPack && !unit.askedForVariants) {
        unit.askedForVariants = true;
        cache.requestVariants(unit.name);
      }
      compiler.request(unit, false);
    } else if (warm
        && unit.revision == 0
        && unit.candidates.isEmpty()
        && crowd.goesFirst(unit, System.nanoTime())) {
      compiler.request(unit, true);
    }
  }

  /** The compile thread asks this too, and can live with a stale answer. */
  boolean isHot(Unit unit) {
    return isHotAt(unit, unit.heat);
  }

  boolean isWarm(Unit unit) {
    return isHotAt(unit, (long) unit.heat * WARM_FACTOR);
  }

  private boolean isHotAt(Unit unit, long heat) {
    return unit.loopPc != Code.CALL_ENTRY
        ? heat >= policy.hotJumps()
        : heat / (unit.inlined ? INLINED_FACTOR : 1) >= policy.hotCalls();
  }

  @Override
  public void exited(LinkedCode code) {
    if (code.tieringState instanceof Candidate candidate
        && candidate.linked == code
        && candidate.keepsExiting(code.entries, policy)
        && (candidate.offer != null || !Compiler.hasGivenUp(candidate.unit))) {
      Unit unit = candidate.unit;
      unit.revision =
          Math.max(unit.revision, Objects.requireNonNull(candidate.payload).revision() + 1);
      unit.wrongGuesses += candidate.offer == null ? 1 : 0;
      tally.discardedForExits++;
      gate.drop(
          candidate, "it kept leaving for the interpreter, so its profile was of other traffic");
    }
  }

  private Unit unitOf(Routine routine) {
    if (routine.tieringState instanceof Unit known) {
      return known;
    }
    Unit unit = unit(routine.toString());
    unit.routine = routine;
    routine.tieringState = unit;
    return unit;
  }

  private Unit loopOf(Unit whole, int pc) {
    for (int i = 0; i < whole.loops.size(); i++) {
      if (whole.loops.get(i).loopPc == pc) {
        return whole.loops.get(i);
      }
    }
    Unit loop = unit(whole.name + "@" + pc);
    loop.routine = whole.routine;
    loop.loopPc = pc;
    whole.loops.add(loop);
    return loop;
  }

  private Unit unit(String name) {
    Unit unit = units.get(name);
    if (unit == null) {
      unit = new Unit(name);
      units.put(name, unit);
    }
    return unit;
  }

  /** Lists the installed code. Guest thread only. */
  public List<Installed> installed() {
    List<Installed> installed = new ArrayList<>();
    for (Unit unit : units.values()) {
      Candidate candidate = unit.installed;
      if (candidate != null && candidate.linked != null) {
        installed.add(
            new Installed(
                unit.name, candidate.linked, candidate.offer != null, candidate.ticket()));
      }
    }
    return installed;
  }

  /**
   * Says what the routines whose names contain {@code filter} run, and why. An empty filter stands
   * for the hottest of those that are interpreted. Guest thread only.
   */
  public String explain(String filter) {
    return Explanation.of(machine.modules, units.values(), filter);
  }

  /** Any thread may call this. */
  public Map<String, Number> statistics() {
    Map<String, Number> statistics = new LinkedHashMap<>();
    compiler.addStatistics(statistics);
    tally.addTo(statistics);
    statistics.put("frames_deoptimized", machine.framesDeoptimized());
    statistics.put("validation_cpu_ms", gate.ledger().cpuNanos() / 1e6);
    statistics.put("claims_distinct", gate.ledger().distinctClaims());
    statistics.put("published_saved", 0);
    if (cache != null && drafts != null) {
      drafts.addStatistics(statistics);
      cache.addStatistics(statistics);
    }
    return statistics;
  }

  /** Flushes the publishes. Any thread may call this. */
  public void close() {
    if (cache != null && drafts != null) {
      drafts.flush();
      cache.close();
    }
  }
}
