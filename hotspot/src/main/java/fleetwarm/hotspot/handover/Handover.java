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
import java.util.Collections;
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

  /** Code with a small share is looked for in the samples of so many windows. */
  private static final int RECENT_WINDOWS = 4;

  private static final long CALLER_WORTH_WAITING_NS = 100_000_000;

  /** A group of code that waits for the budget, and its share of the time. */
  private record Due(List<Integer> group, int share, long costNs) {}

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
  private final List<Window> recent = new ArrayList<>();
  private final List<Due> due = new ArrayList<>();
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
      if (transfer != null) {
        transfer.proceed(vm);
      }
      if (window == null && isAble && transfer != null && !due.isEmpty()) {
        moveWhatFits(transfer, vm);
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
      boolean hasNews = judge(open, vm);
      judgingNs = CpuTime.ofThreadNs() - judgingNs;
      samplingNs += windowNs + judgingNs;
      // Later windows are judged faster than the first, whose verdicts they reuse.
      long usualNs = windowNs + Math.min(judgingNs, windowNs);
      long restNs = Math.max(LEAST_REST_CPU_NS, SAMPLING_DIVISOR * usualNs);
      nextWindowCpuNs = hasNews ? soonestWindowCpuNs() : cpuNs + restNs;
      ticks = 0;
      windowNs = 0;
    }
  }

  /** Tells whether there is news that the next window must confirm. */
  private boolean judge(Window closed, Vm vm) {
    List<Integer> before = suspects;
    results.add(closed, shared);
    List<Integer> excessive =
        shared.hasHeatMap() ? excesses.add(closed, shared, results.inVain()) : List.of();
    suspects = closed.suspects(shared, excessive);
    Transfer mover = transfer != null ? transfer : new Transfer(shared);
    transfer = mover;
    mover.survey();
    List<List<Integer>> groups = new ArrayList<>();
    boolean hasNews = false;
    for (int code : suspects) {
      List<Integer> group = closed.withCallees(code);
      boolean isLocal = shared.seedersShareOf(code) == HeatMap.WHOLE;
      boolean stoodOut = isLocal ? !Collections.disjoint(before, group) : before.contains(code);
      if (!mover.endIfOutdated(code, vm) && stoodOut) {
        confirmed.put(code, true);
        // Callers go before their callees.
        int at = 0;
        while (at < groups.size() && groups.get(at).size() > group.size()) {
          at++;
        }
        groups.add(at, group);
      }
      hasNews |= !before.contains(code) && confirmed.get(code) == null;
    }
    due.clear();
    for (List<Integer> group : groups) {
      consider(group, closed, mover, vm);
    }
    recent.add(closed);
    if (recent.size() > RECENT_WINDOWS) {
      recent.removeFirst();
    }
    // A first window may show no more than a boot's hot code.
    if (recent.size() > 1) {
      considerHandicapped(mover, vm);
    }
    return hasNews || recent.size() == 1;
  }

  private void considerHandicapped(Transfer mover, Vm vm) {
    Window all = new Window();
    for (Window each : recent) {
      all.addAll(each);
    }
    for (List<Integer> group : all.noticed()) {
      if (recent.getLast().showsAnyOf(group)
          && !mover.endIfOutdated(group.getFirst(), vm)
          && mover.isHandicapped(group, vm)) {
        consider(group, all, mover, vm);
      }
    }
  }

  private void consider(List<Integer> group, Window seen, Transfer mover, Vm vm) {
    long costNs = seen.showsRecursionIn(group) ? Transfer.NEVER : mover.costNs(group, vm);
    if (costNs != Transfer.NEVER) {
      int share = HeatMap.WHOLE * seen.chargesOf(group.getFirst()) / seen.size();
      due.add(new Due(group, share, costNs));
    }
  }

  private void moveWhatFits(Transfer mover, Vm vm) {
    long budgetNs = CpuTime.ofProcessNs() / BUDGET_DIVISOR - samplingNs;
    for (int i = 0; i < due.size(); i++) {
      if (mover.spentNs() + due.get(i).costNs <= budgetNs && !goesWithACaller(due.get(i))) {
        Due next = due.remove(i--);
        long moved = mover.move(next.group, vm);
        if (moved != 0) {
          results.watch(moved, next.share);
        }
        // Code with so much of the time may be a frame that never returns.
        if (next.share >= Window.DOMINANT) {
          nextWindowCpuNs = Math.min(nextWindowCpuNs, soonestWindowCpuNs());
        }
      }
    }
  }

  /** A callee that went ahead would leave a local caller nothing to hand over. */
  private boolean goesWithACaller(Due callee) {
    for (Due other : due) {
      if (other.group.size() > callee.group.size()
          && other.group.contains(callee.group.getFirst())
          && other.costNs - callee.costNs <= CALLER_WORTH_WAITING_NS) {
        return true;
      }
    }
    return false;
  }

  /** News is followed up as soon as sampling keeps within half of the budget. */
  private long soonestWindowCpuNs() {
    return 2 * BUDGET_DIVISOR * samplingNs;
  }
}
