package fleetwarm.app.tiering;

import fleetwarm.claims.Ledger;
import fleetwarm.claims.Ticket;
import fleetwarm.client.CacheClient;
import fleetwarm.optimizer.Optimizer;
import fleetwarm.protocol.Run;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.claims.ClaimKinds;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.exec.Tier;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import fleetwarm.sharing.Candidate;
import fleetwarm.sharing.ClientTransport;
import fleetwarm.sharing.Explanation;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.Slot;
import fleetwarm.sharing.Transport;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Counts heat, asks for compiles, and gives {@link Sharing} short slices of the guest thread. */
public final class Tiering implements Tier {
  private static final int RESULTS_PER_SLICE = 16;

  /** Received code must fit into the part of the host's heap that the guest cannot have. */
  private static final long MAX_RECEIVED_BYTES = 128 << 20;

  /** How often the share of work in saved code is taken, and how long a start is left alone. */
  private static final long SHARE_INTERVAL_NS = 1_000_000_000;

  private final Thread guestThread = Thread.currentThread();
  private final Machine machine;
  private final Executor executor;
  private final Compiler compiler;
  private final Compiles.Shop shop;
  private final Sharing<Modules> sharing;
  private final Workload workload = new Workload();
  private final CodeSpace space = new CodeSpace();
  private final boolean connected;
  private long shareTakenNs = System.nanoTime();
  private volatile boolean isOver;
  private volatile @Nullable Seeding seeding;

  /** Code that is installed now, and the claims that it relies on. */
  public record Installed(
      String name, LinkedCode code, boolean fromCache, Ticket<Modules> ticket) {}

  private Tiering(
      Guest guest, Thresholds thresholds, Executor executor, Sharing.Wiring wiring, boolean timed) {
    this.executor = executor;
    machine = guest.machine();
    compiler = new Compiler(new Optimizer(machine.modules), wiring.wake());
    shop = new Compiles.Shop(thresholds, compiler, executor);
    connected = wiring.transport() != null;
    Ledger<Modules> ledger = new Ledger<>(machine.modules, new ClaimKinds(), new CpuClock(timed));
    sharing = Sharing.start(ledger, new Observer<>() {}, wiring, System.nanoTime());
  }

  /**
   * Starts tiering for an instance. Call it on the guest thread.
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
    Sharing.Wiring wiring =
        new Sharing.Wiring(
            cache == null ? null : new ClientTransport(cache, log),
            wake,
            Math.min(guest.machine().heapLimit().stockBytes() / 8, MAX_RECEIVED_BYTES),
            new Random());
    return new Tiering(guest, Thresholds.standard(), new CompileThread(), wiring, timed).attach();
  }

  /**
   * Starts tiering whose compiles run, one at a time, when and where {@code compiles} runs them.
   */
  public static Tiering start(
      Guest guest,
      Thresholds thresholds,
      Executor compiles,
      @Nullable Transport cache,
      Runnable wake) {
    Sharing.Wiring wiring = new Sharing.Wiring(cache, wake);
    return new Tiering(guest, thresholds, compiles, wiring, /* timed= */ false).attach();
  }

  private Tiering attach() {
    machine.setTier(this);
    return this;
  }

  /** For an instance that {@code await} may be waiting for. Call it once, on the guest thread. */
  public Seeding seeding() {
    Seeding made = new Seeding(sharing, executor);
    seeding = made;
    return made;
  }

  /** Does one short slice of the gate's work, and tells whether more is waiting. */
  public boolean work() {
    return hasWork() && slice();
  }

  private boolean hasWork() {
    return sharing.hasWork() || hasCompiles();
  }

  private boolean hasCompiles() {
    return !compiler.done.isEmpty() && !isOver;
  }

  private boolean slice() {
    makeRoomForCode();
    long nowNs = System.nanoTime();
    for (int i = 0; i < RESULTS_PER_SLICE && hasCompiles(); i++) {
      finish(compiler.done.remove(), nowNs);
    }
    sharing.work(nowNs);
    if (nowNs - shareTakenNs >= SHARE_INTERVAL_NS) { // The transport's ticks lead here.
      shareTakenNs = nowNs;
      reportShare();
      Seeding run = seeding;
      if (run != null && run.isDrained() && !hasCompiles()) {
        run.conclude();
      }
    }
    return hasWork();
  }

  private void finish(Compiler.Done done, long nowNs) {
    CompileRequest request = done.request();
    Optimizer.Result result = done.result();
    Unit unit = unitOf(request.routine(), request.loopPc());
    int hotness = unit.heat.degrees();
    unit.compiles.finished(request);
    unit.heat.reset();
    if (result == null) {
      unit.compiles.giveUp();
      return;
    }
    unit.slot.submit(new LocalCode(result.code(), result.claims()), request.turn(), hotness, nowNs);
    for (Routine callee : result.inlined()) {
      if (callee.tieringState instanceof Unit inlined && inlined != unit) {
        inlined.heat.markInlined();
        inlined.compiles.cancelIfCooled();
      }
    }
  }

  private void reportShare() {
    double share = connected ? workload.savedShare() : -1;
    if (share >= 0) {
      sharing.reportSeeded(share);
    }
  }

  @Override
  public void called(Routine routine) {
    Unit unit = unitOf(routine, Code.CALL_ENTRY);
    for (Unit loop = unit.nextLoop; loop != null; loop = loop.nextLoop) {
      if (!loop.compiles.isQueued()) {
        loop.heat.reset(); // Only a long call makes a loop worth entering.
      }
    }
    unit.heat.countCalls(sharing.crowd() > 1);
    attend(unit);
  }

  @Override
  public @Nullable LinkedCode looping(Routine routine, int pc) {
    Unit whole = unitOf(routine, Code.CALL_ENTRY);
    Unit loop = unitOf(routine, pc);
    whole.heat.countJumps(loop.heat, whole.linked() != null);
    attend(loop);
    whole.heat.grantJumps(loop.linked() != null);
    return loop.linked();
  }

  private void attend(Unit unit) {
    work();
    makeRoomForCode();
    if (!unit.slot.fill()) {
      unit.compiles.consider(sharing.crowd() > 1);
    }
  }

  @Override
  public void exited(LinkedCode code) {
    if (code.tieringState instanceof Unit unit
        && unit.linked() == code
        && unit.keepsExiting(code.entries, shop.thresholds())
        && (Objects.requireNonNull(unit.slot.installed()).isFromCache()
            || unit.compiles.guessAgain())) {
      unit.slot.lose(Slot.Loss.WRONG_GUESS);
    }
  }

  @Override
  public void giveUpMemory() {
    sharing.shrinkTo(0);
    space.shrink(workload.units());
  }

  /** A guest that has filled its heap may go on calling routines, and allocate no more. */
  private void makeRoomForCode() {
    if (space.isPastItsShare() && !machine.hasHeadroom()) {
      giveUpMemory();
    }
  }

  private Unit unitOf(Routine routine, int loopPc) {
    Unit unit = (Unit) routine.tieringState;
    if (unit == null) {
      unit = newUnit(routine, Code.CALL_ENTRY);
      routine.tieringState = unit;
    }
    while (unit.loopPc != loopPc) {
      if (unit.nextLoop == null) {
        unit.nextLoop = newUnit(routine, loopPc);
      }
      unit = unit.nextLoop;
    }
    return unit;
  }

  private Unit newUnit(Routine routine, int loopPc) {
    Unit unit = new Unit(routine, loopPc, sharing, shop, space);
    workload.add(unit);
    return unit;
  }

  /** Tells whether a boot pack may still come. Guest thread only. */
  public boolean awaitsPack() {
    return sharing.awaitsPack();
  }

  /** Lists the installed code. Guest thread only. */
  public List<Installed> installed() {
    List<Installed> installed = new ArrayList<>();
    for (Unit unit : workload.units()) {
      Candidate<Modules> candidate = unit.slot.installed();
      LinkedCode linked = unit.linked();
      if (candidate != null && linked != null) {
        installed.add(
            new Installed(
                unit.slot.routine(), linked, candidate.isFromCache(), candidate.ticket()));
      }
    }
    return installed;
  }

  /**
   * Says what the routines whose names contain {@code filter} run, and why. An empty filter stands
   * for the hottest of those that are interpreted. Guest thread only.
   */
  public String explain(String filter) {
    return Explanation.of(sharing, machine.modules, new HeatInWords(workload.units()), filter);
  }

  /** Any thread may call this. */
  public Map<String, Number> statistics() {
    Map<String, Number> statistics = new LinkedHashMap<>();
    compiler.addStatistics(statistics);
    statistics.put(
        "compile_cpu_ms", executor instanceof CompileThread thread ? thread.cpuNanos() / 1e6 : 0);
    statistics.put("frames_deoptimized", machine.framesDeoptimized());
    sharing.addStatistics(statistics);
    return statistics;
  }

  /**
   * For the end of a seeding run: waits until all its code and its final note are saved. Returns
   * why they are not, or "". A compile that ends after this call has begun is not taken in.
   */
  public String save(long timeoutMs) throws InterruptedException {
    Seeding run = seeding;
    if (run != null
        && !isOver
        && run.isVouchedFor()
        && !(maySettle() && run.awaitDrained(timeoutMs))) {
      run.report(Run.State.FAILED, "it ended before all that is hot was compiled");
    }
    settle();
    isOver = true;
    return sharing.save(timeoutMs);
  }

  /** Flushes the publishes. Any thread may call this. */
  public void close() {
    settle();
    sharing.close();
  }

  /** Takes in the last compiles. */
  private void settle() {
    if (maySettle()) {
      while (hasCompiles()) {
        slice();
      }
      Seeding run = seeding;
      if (run != null) {
        run.conclude();
      }
    }
  }

  /** Another thread may do the guest thread's work only once that has ended. */
  private boolean maySettle() {
    return connected && (Thread.currentThread().equals(guestThread) || !guestThread.isAlive());
  }
}
