package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.machine.CpuTime;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.record.NanChecks;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.record.Tap;
import fleetwarm.hotspot.seeder.Settling.Phase;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Marking;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Division;
import java.util.Objects;

/**
 * What a seeder has compiled when. Nothing while it profiles; then the {@link Ascent}, what the JVM
 * asks for by itself, the rest of what is hot, and last the lukewarm. So no method is kept from
 * being inlined by the size of code that it got only for an instance's start.
 */
final class Schedule {
  /** How far a sweep has got. */
  enum Stage {
    HOT,
    LUKEWARM,
    DONE
  }

  /** Each try hides all that it meets, but the next may get further and meet more. */
  private static final int MAX_RECOMPILES = 6;

  private static final long UNTRACED_NS = 2_000_000_000L;
  private static final long QUIET_NS = 200_000_000L;

  /** A seeder sweeps again each time that its age has doubled, from this on. */
  private static final long FIRST_SWEEP_NS = 120_000_000_000L;

  final Debuts debuts = new Debuts();
  private final Profiling profiling;
  private final Division division;
  private Replacements replacements = new Replacements();
  private final long startNs = System.nanoTime();
  private final Pace pace =
      new Pace(Runtime.getRuntime().availableProcessors(), startNs, CpuTime.ofProcessNs());
  private final int untraced = Tap.lastCompile();
  private Ascent ascent = new Ascent();
  private Sweep sweep = new Sweep();
  private LongMap<Integer> recompiles = new LongMap<>();
  private Stage stage = Stage.DONE;
  private boolean wasHeld;
  private boolean hurries;
  private int replacings;
  private long busyNs = startNs;
  private long nextSweepNs = startNs + FIRST_SWEEP_NS;

  /** All code that C2 has been asked for so far will be made again. */
  Schedule(Profiling profiling, Division division) {
    this.profiling = profiling;
    this.division = division;
  }

  /** One that has all code made again, and goes on with a sweep that was under way. */
  Schedule anew() {
    Schedule next = new Schedule(profiling, division);
    next.wasHeld = wasHeld;
    next.ascent = ascent;
    next.replacements = replacements; // No sweep finds a method that is waiting for its turn there.
    next.stage = stage == Stage.DONE ? Stage.DONE : Stage.HOT;
    return next;
  }

  Stage stage() {
    return stage;
  }

  void forgetUnloaded(Vm vm) {
    recompiles = vm.withoutUnloaded(recompiles);
    sweep.forgetUnloaded(vm);
    debuts.forgetUnloaded(vm);
  }

  /** Begins a sweep for which somebody waits, and which takes all the time that it can get. */
  void hurry() {
    beginSweep();
    hurries = true;
  }

  private void beginSweep() {
    hurries = false;
    stage = Stage.HOT;
    nextSweepNs = startNs + Math.max(FIRST_SWEEP_NS, 2 * (System.nanoTime() - startNs));
  }

  void advance(Vm vm) {
    boolean isHeld = profiling.phase() == Phase.PROFILING;
    if (isHeld != wasHeld) {
      debuts.note(sweep.compiled(vm));
    }
    if (isHeld && !wasHeld) {
      sweep = new Sweep();
      recompiles = new LongMap<>();
      stage = Stage.DONE;
      sweep.profileAgain(replacements, vm);
    } else if (!isHeld) {
      if (wasHeld) {
        recompiles = new LongMap<>();
        busyNs = System.nanoTime();
        if (!profiling.heir.hasHeritage()) {
          profiling.reserveC2(true);
          ascent.plan(sweep.hottestFirst(vm, FullProfiles.ONCE_SETTLED), new CallGraph(vm));
        }
      }
      ascent.feed(vm);
      profiling.reserveC2(ascent.hasMore());
      if (stage == Stage.DONE && (wasHeld || System.nanoTime() - nextSweepNs >= 0)) {
        beginSweep();
      }
      replaceUntraced(vm);
      goOnSweeping(vm);
    }
    wasHeld = isHeld;
    replacements.askAgain(vm);
  }

  /** Hears of each compile of C2's, and tells whether it is one to judge for an entry. */
  boolean hear(Compilation compilation) {
    busyNs = System.nanoTime();
    boolean isTraced = compilation.id() > untraced;
    if (wasHeld
        && !profiling.heir.hasAskedFor(compilation.method())
        && !compilation.isForLoop()
        && tryAgain(compilation.method(), 1)) {
      // It was in C2's queue when the wait began, or it has nothing to profile and comes back.
      replacements.profileAgain(compilation.method());
      return false;
    } else if (!isTraced) {
      compileAgain(compilation);
    } else if (compilation.triesVectors()
        && !compilation.hasVectors()
        && !compilation.isForLoop()) {
      // That costs no try, as the next compile cannot come here.
      NanChecks.testAllOf(compilation.method());
      replacements.add(compilation.method(), compilation.id());
      return false;
    }
    return isTraced;
  }

  /** At once, since its callers may have inlined it by the time that it would be hot again. */
  boolean compileAgain(Compilation compilation) {
    boolean mayTry = tryAgain(compilation.method(), MAX_RECOMPILES);
    if (mayTry) {
      replacements.add(compilation.method(), compilation.id());
    }
    return mayTry;
  }

  /**
   * For a record that a redefinition has spoilt. That is no fault of the method's, and costs no
   * try.
   */
  void makeUpFor(Tap.Taken lost) {
    busyNs = System.nanoTime();
    replacements.addLater(lost.method(), lost.compileId());
  }

  /** For code whose frame is too large for this JVM's stacks, however C2 was steered. */
  void leaveToC1(Compilation compilation) {
    replacements.leaveToC1(compilation.method());
  }

  private boolean tryAgain(VmMethod method, int mostTries) {
    int tries = Objects.requireNonNullElse(recompiles.get(method.address), 0);
    if (tries < mostTries) {
      recompiles.put(method.address, tries + 1);
    }
    return tries < mostTries;
  }

  /** A compile that was past its parsing when the hooks went in ends unheard, a little later. */
  private void replaceUntraced(Vm vm) {
    if (replacings == 0 || (replacings == 1 && System.nanoTime() - startNs > UNTRACED_NS)) {
      sweep.replaceUpTo(untraced, replacements, vm);
      replacings++;
    }
  }

  private void goOnSweeping(Vm vm) {
    if (stage == Stage.DONE || ascent.hasMore() || Steering.backlog() > 0) {
      return;
    }
    if (stage == Stage.LUKEWARM && sweep.hasLukewarm()) {
      if (hurries || pace.allows(System.nanoTime(), CpuTime.ofProcessNs())) {
        sweep.compileSomeLukewarm(vm, division, profiling.heir, hurries);
        busyNs = System.nanoTime();
      }
    } else if (System.nanoTime() - busyNs < QUIET_NS || (!hurries && Marking.isUnderWay())) {
      // The list of all classes would keep each of them loaded.
      return;
    } else if (hurries && isHotCodeToCome(vm)) {
      busyNs = System.nanoTime();
    } else if (stage == Stage.HOT) {
      sweep.findLukewarm(vm);
      stage = sweep.hasLukewarm() ? Stage.LUKEWARM : Stage.DONE;
    } else {
      stage = Stage.DONE;
    }
  }

  private boolean isHotCodeToCome(Vm vm) {
    sweep.replaceUpTo(untraced, replacements, vm);
    return sweep.compileHot(vm) || !replacements.isEmpty() || Steering.backlog() > 0;
  }
}
