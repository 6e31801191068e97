package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.heat.HeatMap;
import fleetwarm.hotspot.heat.Sample;
import fleetwarm.hotspot.heat.Sampler;
import fleetwarm.hotspot.machine.CpuTime;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmFlags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Samples an instance for a few seconds now and then, and hands over the code that stands out in
 * two such windows in a row. All is paced by the process's CPU time, so an idle one is left alone.
 */
public final class Handover {
  /** Sampling and transfers together take at most one part in so many of the CPU time. */
  private static final int BUDGET_DIVISOR = 100;

  /** While nothing stands out, sampling takes one part in so many. */
  private static final int SAMPLING_DIVISOR = 1000;

  /** A boot's hot code is not worth it. */
  private static final long FIRST_WINDOW_CPU_NS = 4_000_000_000L;

  private static final long LEAST_REST_CPU_NS = 10_000_000_000L;

  /** Not a round number, so as not to keep step with the service's timers. */
  private static final long TICK_NS = 4_900_000;

  /** What a tick costs beyond the time in {@link #tick}: a wake, and a thread's answer. */
  private static final long TICK_OVERHEAD_NS = 15_000;

  private static final int WINDOW_SAMPLES = 512;
  private static final int MOST_TICKS = 2048;
  private static final long CLOCK_PAUSE_NS = 1_000_000_000;
  private static final int C1 = 3;

  private final Holdings shared;

  /**
   * Not without C1, which collects profiles. Nor in a service that goes deep into a stack, where
   * C1's larger frames may not fit.
   */
  private boolean isAble = VmCompilers.hasCompilerFor(C1) && VmFlags.isOn("UseInterpreter");

  /**
   * Code that has stood out twice in a row. If it had to stay, it is no news when it does again.
   */
  private final LongMap<Boolean> confirmed = new LongMap<>();

  private final Excesses excesses = new Excesses();
  private final Results results = new Results();
  private @Nullable Sampler sampler;
  private @Nullable Transfer transfer;
  private @Nullable Window window;
  private List<Integer> suspects = List.of();
  private long nextWindowCpuNs = FIRST_WINDOW_CPU_NS;
  private long nextNs = System.nanoTime() + CLOCK_PAUSE_NS;
  private int ticks;
  private long windowNs;
  private long samplingNs;

  public Handover(Holdings shared) {
    this.shared = shared;
  }

  /**
   * Call it every few seconds at least. Returns how long it can wait for the next call, if that is
   * less.
   */
  public long work(Vm vm, long nowNs) {
    if (isAble && nowNs - nextNs >= 0) {
      if (window == null && shared.hasServedAny() && CpuTime.ofProcessNs() >= nextWindowCpuNs) {
        window = new Window();
      }
      if (window != null) {
        tick(window, vm);
      }
      nextNs = nowNs + (window != null ? TICK_NS : CLOCK_PAUSE_NS);
    }
    return window != null ? nextNs - nowNs : Long.MAX_VALUE;
  }

  public void addStatistics(Map<String, Number> statistics) {
    statistics.put("handed_over", transfer == null ? 0 : transfer.methods());
    statistics.put("handovers_in_vain", results.inVain());
    statistics.put("sampling_ms", samplingNs / 1e6);
  }

  private void tick(Window open, Vm vm) {
    long startNs = CpuTime.ofThreadNs();
    sampler = sampler != null ? sampler : new Sampler();
    for (Sample sample : sampler.take()) {
      open.add(sample);
    }
    windowNs += CpuTime.ofThreadNs() - startNs + TICK_OVERHEAD_NS;
    if (sampler.hasSeenDeepStack()) {
      isAble = false;
      window = null;
    } else if (open.size() >= WINDOW_SAMPLES || ++ticks >= MOST_TICKS) {
      window = null;
      long cpuNs = CpuTime.ofProcessNs();
      long judgingNs = CpuTime.ofThreadNs();
      boolean hasNews = judge(open, cpuNs / BUDGET_DIVISOR - samplingNs - windowNs, vm);
      windowNs += Math.min(CpuTime.ofThreadNs() - judgingNs, windowNs);
      samplingNs += windowNs;
      // News is followed up as soon as sampling keeps within half of the budget.
      nextWindowCpuNs = hasNews ? 2 * BUDGET_DIVISOR * samplingNs : cpuNs + restNs();
      ticks = 0;
      windowNs = 0;
    }
  }

  /** It is shorter if a group waits only for the budget, which must then hold a window too. */
  private long restNs() {
    long usualNs = Math.max(LEAST_REST_CPU_NS, SAMPLING_DIVISOR * windowNs);
    long lackingNs = transfer == null ? usualNs : Math.min(transfer.takeLackingNs(), usualNs);
    return Math.min(usualNs, BUDGET_DIVISOR * (lackingNs + 2 * windowNs));
  }

  /** Tells whether there is news that the next window must confirm. */
  private boolean judge(Window closed, long budgetNs, Vm vm) {
    List<Integer> before = suspects;
    results.add(closed, shared);
    List<Integer> excessive =
        shared.hasHeatMap() ? excesses.add(closed, shared, results.inVain()) : List.of();
    suspects = closed.suspects(shared, excessive);
    Transfer mover = transfer != null ? transfer : new Transfer(shared);
    transfer = mover;
    for (int code : closed.noticed()) {
      if (!mover.endIfOutdated(code)
          && !suspects.contains(code)
          && mover.isHandicapped(closed.withCallees(code), vm)) {
        suspects.add(code);
      }
    }
    long spentNs = mover.spentNs();
    List<List<Integer>> groups = new ArrayList<>();
    boolean hasNews = false;
    for (int code : suspects) {
      if (!mover.endIfOutdated(code) && before.contains(code)) {
        confirmed.put(code, true);
        // Callers go before their callees, which would otherwise leave them nothing to hand over.
        List<Integer> group = closed.withCallees(code);
        int at = 0;
        while (at < groups.size() && groups.get(at).size() > group.size()) {
          at++;
        }
        groups.add(at, group);
      }
      hasNews |= !before.contains(code) && confirmed.get(code) == null;
    }
    for (List<Integer> group : groups) {
      long moved = closed.showsRecursionIn(group) ? 0 : mover.move(group, budgetNs, vm);
      if (moved != 0) {
        results.watch(moved, HeatMap.WHOLE * closed.chargesOf(group.getFirst()) / closed.size());
      }
    }
    return hasNews || mover.spentNs() > spentNs;
  }
}
