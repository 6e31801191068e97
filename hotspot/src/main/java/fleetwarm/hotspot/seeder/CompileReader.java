package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.capture.Cuts;
import fleetwarm.hotspot.capture.Entry;
import fleetwarm.hotspot.capture.Places;
import fleetwarm.hotspot.capture.Refusal;
import fleetwarm.hotspot.contexts.Contexts;
import fleetwarm.hotspot.heat.Activity;
import fleetwarm.hotspot.heritage.Heir;
import fleetwarm.hotspot.heritage.ProfileWriter;
import fleetwarm.hotspot.install.OwnCode;
import fleetwarm.hotspot.install.Tripwires;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.memory.MemoryBudget;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.record.NanChecks;
import fleetwarm.hotspot.record.Receivers;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.record.Tap;
import fleetwarm.hotspot.seeder.CompilePlan.Stage;
import fleetwarm.hotspot.seeder.Settling.Phase;
import fleetwarm.hotspot.vm.Holds;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Marking;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmMethod;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The thread that takes each record from the tap, and makes an entry of it or steers C2. */
final class CompileReader implements Runnable {
  /**
   * An entry, HotSpot's number for its compile, its place in a pack, and whether another cohort's
   * entry is as good.
   */
  record Finished(Entry entry, int compileId, int place, boolean anyCodeWillDo) {}

  private static final int IDLE_MS = 250;
  private static final int SWEEPING_MS = 50;
  private static final int HURRIED_MS = 10;
  private static final long SWEEP_NS = 2_000_000_000L;
  private static final long QUIET_NS = 200_000_000L;
  private static final long REST_NS = 10_000_000_000L;

  /**
   * A service that keeps redeploying never lets C2 rest, so what is gone is counted now and then.
   */
  private static final int COMPILES_BETWEEN_COUNTS = 1000;

  /** With so many compiled methods gone, it is worth a new session to forget their classes. */
  private static final int MANY_UNLOADED = 1000;

  private static final long BUDGET_NS = 250_000_000;

  final Heir heir;
  final ProfileWriter profileWriter;
  final Activity activity = new Activity();
  final Refusals refusals = new Refusals();
  final AtomicLong compiles = new AtomicLong();
  final AtomicLong busyNs = new AtomicLong();

  /** Whether a full heap has ended the thread. It could not have said so itself. */
  volatile boolean starved;

  /** That of its plan, and the last once the thread has ended. */
  volatile Stage stage = Stage.OPENING;

  /** See {@link CompilePlan#hasSeenTraffic}. */
  volatile boolean hasSeenTraffic;

  /** See {@link CompilePlan#passedOver}. */
  volatile int passedOver;

  /** Whether C2 has waited for profiles, and has since had all that is hot. */
  volatile boolean isThrough;

  /** Whether C2 has compiled a method that is not the JDK's. */
  volatile boolean sawServiceCode;

  /** Whether all that is hot has been compiled since the thread was told to finish. */
  volatile boolean complete;

  /** Asks for all that is hot to be compiled. This thread clears it when that is, and goes on. */
  volatile boolean drains;

  /** Asks for all of C2's code to be made again. This thread clears it when it begins to. */
  volatile boolean startsOver;

  /** Says that the service was stopped while it was profiled, perhaps before any traffic. */
  volatile boolean isCutShort;

  private final Seeder.Setup setup;
  private final Runnable wake;
  private final Queue<Finished> finished = new ConcurrentLinkedQueue<>();
  private final Loaders loaders = new Loaders();
  private final List<Finished> withheld = new ArrayList<>();
  private final CompilePlan plan;
  private int unloaded;
  private long trips;
  private long codeBytes;
  private long askedNs = System.nanoTime() - BUDGET_NS;
  private boolean isThrifty;
  private long nextCount = COMPILES_BETWEEN_COUNTS;
  private long proxiesNs = System.nanoTime();

  /** Whether the plan has been hurried for each of those requests. */
  private boolean servesFinish;

  private boolean servesDrain;
  private volatile boolean finishing;
  private volatile long finishByNs;
  private volatile @Nullable Tap opened;

  CompileReader(Seeder.Setup setup, Runnable wake) {
    this.setup = setup;
    this.wake = wake;
    heir = new Heir(setup.profileStore());
    plan = new CompilePlan(VmFlags.get("Tier4InvocationThreshold"));
    profileWriter = new ProfileWriter(setup.profileStore());
  }

  boolean isFinishing() {
    return finishing;
  }

  @Nullable Finished poll() {
    return finished.poll();
  }

  /** Ends the thread once C2 has compiled all that is hot, or after so long. */
  void finish(long withinMs) {
    finishByNs = System.nanoTime() + withinMs * 1_000_000;
    finishing = true;
    Tap tap = opened;
    if (tap != null && (withinMs == 0 || Steering.isStopped())) {
      tap.close();
    }
  }

  @Override
  public void run() {
    if (!VmFlags.isOn("BackgroundCompilation")) {
      // This thread would wait for C2, while C2 waits for it.
      setup
          .standing()
          .giveUp("its threads wait for C2, as under -Xbatch or -Xcomp. Leave that option out");
      return;
    }
    try (Profiling profiling = new Profiling(setup.awaitsOperator() ? setup.log() : null, heir);
        Tap tap = openTap();
        ExtraCompilers extra = new ExtraCompilers(setup.budget())) {
      opened = tap;
      Receivers.install();
      read(tap, profiling, extra);
    } catch (OutOfMemoryError e) {
      starved = true;
    } catch (RuntimeException | LinkageError e) {
      UnsupportedJvm cause = UnsupportedJvm.behind(e);
      if (cause != null) {
        setup
            .standing()
            .giveUp("this JVM is not supported: " + cause.getMessage() + ". " + cause.remedy);
      } else {
        // The reason goes to the cache, and a message may quote a path or a value.
        setup.log().println("fleetwarm: " + e);
        setup.standing().giveUp(e.getClass().getName());
      }
    } finally {
      hasSeenTraffic = false; // Or an heir whose heap was full could pass for done.
      stage = Stage.DONE;
    }
  }

  /** No code may be shared that was compiled before the tripwires. */
  private static Tap openTap() {
    Tripwires.layForStatics();
    Holds.neverWaitHere();
    return new Tap();
  }

  private void read(Tap tap, Profiling profiling, ExtraCompilers extra) {
    Session session = new Session(setup, loaders, new Places(), new Cuts());
    try {
      Probe.run(tap, session, setup.log());
      File changed = setup.build().changedFile();
      if (changed != null) {
        String why = "its code's files changed as it started, so no instance has its build";
        setup.standing().giveUpAtAFile(why, "if " + changed + " is no part of it, add --not-code");
        return;
      }
      session = session.renewedIfStale();
      ClassWatch classes = new ClassWatch(setup);
      plan.startOver(Tap.lastCompile(), System.nanoTime());
      trips = Tripwires.trips();
      for (long lastNs = System.nanoTime(); tap.isOpen() && !isOverdue(); ) {
        session = session.renewedIfStale();
        takeRequests(profiling);
        try {
          advance(session, profiling);
          extra.follow(heir.hasWaited() && plan.hasMuchToCompile());
          if (hasFinished(classes)) {
            return;
          }
          session.vm.release();
          int waitMs = stage == Stage.DONE ? IDLE_MS : SWEEPING_MS;
          boolean hasRecord = tap.await(finishing || servesDrain ? HURRIED_MS : waitMs);
          if (!classes.glance()) {
            tap.close();
            profiling.close();
            extra.close();
            watchUntilTheEnd(classes);
          } else if (hasRecord) {
            lastNs = System.nanoTime();
            session = session.renewedIfStale();
            take(tap, session);
            handOver(profiling.phase());
            session = tidied(session, lastNs);
            busyNs.addAndGet(System.nanoTime() - lastNs);
          } else if (System.nanoTime() - lastNs > REST_NS && session.vm.size() > 0) {
            session = session.rested();
          }
        } catch (Redefined e) {
          // The next record gets a new session.
        }
      }
      handOver(profiling.phase() == Phase.OPENING ? Phase.SETTLED : profiling.phase());
      classes.lookAtAll();
    } finally {
      session.vm.release();
    }
  }

  /** Tells the plan what other threads have asked for. */
  private void takeRequests(Profiling profiling) {
    boolean finishes = finishing; // Read first, as no request to start over comes after it.
    boolean draining = drains; // Likewise.
    if (startsOver || trips != Tripwires.trips()) {
      trips = Tripwires.trips(); // Instances will drop what folds a static that is located.
      startsOver = false;
      plan.startOver(Tap.lastCompile(), System.nanoTime());
      servesFinish = false;
      servesDrain = false;
    }
    if ((finishes && !servesFinish) || (draining && !servesDrain)) {
      profiling.end();
      plan.hurry();
    }
    servesFinish = finishes;
    servesDrain = draining;
  }

  private void advance(Session session, Profiling profiling) {
    Phase before = profiling.phase();
    profiling.look();
    keepBudget(profiling);
    if (before == Phase.OPENING && profiling.phase() == Phase.PROFILING) {
      withheld.clear();
    }
    handOver(profiling.phase());
    profiling.inherit(session, plan);
    plan.advance(jitOf(session), profiling.phase(), System.nanoTime());
    profiling.reserveC2(plan.reservesC2());
    isThrough = heir.hasWaited() && plan.stage().hasHadAllHot() && !isCutShort;
    if (isThrough) {
      profileWriter.writeIfBetter(session.vm, session.capturer, heir, plan.stage() == Stage.DONE);
    }
    if (stage.lacksHotCode() && plan.stage().hasHadAllHot()) {
      profiling.tell(
          "fleetwarm: this seeder has compiled what is hot by its profiles, and goes on to the rest");
    }
    // The calls alone may as well be those of a long boot.
    hasSeenTraffic = heir.hasRunMostHotMethods() && plan.hasSeenTraffic();
    passedOver = plan.passedOver();
    stage = plan.stage();
  }

  /** Short of room, it profiles and compiles only what plain {@code java} would. */
  private void keepBudget(Profiling profiling) {
    if (isThrifty || stage == Stage.DONE || System.nanoTime() - askedNs < BUDGET_NS) {
      return;
    }
    askedNs = System.nanoTime();
    // Plain java has about a third of both. See journal/one-owner-for-memory.md.
    long keptBytes = (profiling.bytes() + codeBytes) / 3 * 2;
    if (keptBytes > setup.budget().allowance(MemoryBudget.Use.SEEDING, keptBytes)) {
      isThrifty = true;
      profiling.workAsUsual();
      plan.leaveOutLukewarm();
      setup
          .log()
          .println(
              "fleetwarm: this seeder shares only hot code from now on, as its memory limit leaves little beside a full heap. Give it more memory for the rest.");
    }
  }

  /** Answers the requests that are met, and tells whether that was the one to finish. */
  private boolean hasFinished(ClassWatch classes) {
    if (servesFinish && stage.hasHadAllHot() && !complete) {
      complete = classes.lookAtAll();
    }
    if (!(servesFinish || servesDrain) || stage != Stage.DONE || !classes.lookAtAll()) {
      return false;
    }
    if (!servesFinish) {
      servesDrain = false;
      drains = false;
    }
    return servesFinish;
  }

  private Jit jitOf(Session session) {
    return new LiveJit(session.vm, session.capturer, heir, setup.division());
  }

  /** Does the chores that need a list of all classes, each now and then. */
  private Session tidied(Session session, long nowNs) {
    if (nowNs - proxiesNs > SWEEP_NS && !Marking.isUnderWay()) {
      session.keepProxiesApart();
      proxiesNs = nowNs;
    }
    if (compiles.get() < nextCount || Marking.isUnderWay()) {
      return session;
    }
    nextCount = compiles.get() + COMPILES_BETWEEN_COUNTS;
    unloaded += profileWriter.forgetUnloaded(session.vm);
    if (unloaded < MANY_UNLOADED) {
      return session;
    }
    plan.forgetUnloaded(jitOf(session));
    unloaded = 0;
    return session.rested();
  }

  /** So that one failed run names all that the operator must add. */
  private void watchUntilTheEnd(ClassWatch classes) {
    while (!finishing && !Thread.interrupted()) {
      LockSupport.parkNanos(QUIET_NS);
      classes.glance();
    }
  }

  private boolean isOverdue() {
    return finishing && (System.nanoTime() - finishByNs >= 0 || Steering.isStopped());
  }

  /**
   * Code from before a wait is dropped. It has fewer claims than what follows, so an instance would
   * install it first, and keep it.
   */
  private void handOver(Phase phase) {
    if (phase == Phase.OPENING || withheld.isEmpty()) {
      return;
    }
    finished.addAll(withheld);
    withheld.clear();
    wake.run();
  }

  private void take(Tap tap, Session session) {
    try {
      Compilation compilation = tap.take(session.vm);
      if (compilation != null && !OwnCode.has(compilation.method().holder.mirror())) {
        capture(compilation, session);
      } else if (compilation != null) {
        activity.leaveOut(compilation.id());
      }
    } catch (Redefined e) {
      plan.replace(tap.lastTaken().method(), tap.lastTaken().compileId());
    }
  }

  private void capture(Compilation compilation, Session session) {
    VmMethod method = compilation.method();
    long id = method.id();
    compiles.incrementAndGet();
    ClassLoader loader = method.holder.mirror().getClassLoader();
    // The agent's first classes may be on the service's class path.
    boolean isOurs = method.holder.mirror().getName().startsWith("fleetwarm.hotspot.");
    if (loader != null && loader != ClassLoader.getPlatformClassLoader() && !isOurs) {
      sawServiceCode = true;
    } else {
      activity.leaveOut(compilation.id());
    }
    if (!plan.compiled(id, compilation.id(), compilation.isForLoop())) {
      return;
    }
    if (compilation.triesVectors() && !compilation.hasVectors() && !compilation.isForLoop()) {
      // That costs no try, as the next compile cannot come here.
      NanChecks.testAllOf(method);
      plan.replace(id, compilation.id());
      return;
    }
    try {
      Entry entry = session.capturer.capture(compilation);
      boolean isLukewarm = plan.stage() == Stage.LUKEWARM;
      boolean anyCodeWillDo = isLukewarm && !heir.sparesNothingOn(method);
      int place = plan.placeOf(id, compilation.id());
      withheld.add(new Finished(entry, compilation.id(), place, anyCodeWillDo));
      codeBytes += entry.image().body().length;
      heir.hear(method);
      profileWriter.hear(compilation, entry, isLukewarm);
      refusals.shared(method.toString());
      NanChecks.tryVectorsIn(method);
    } catch (Refusal refusal) {
      boolean triesAgain = refusal.mended && plan.tryAgain(id, compilation.id());
      // What a guess has inlined may be the cause. A method comes here once, so that costs no try.
      if (!triesAgain
          && !compilation.isForLoop()
          && session.capturer.routineOf(method) != null
          && Contexts.withhold(method, compilation.id())) {
        plan.replace(id, compilation.id());
        triesAgain = true;
      }
      if (!triesAgain && refusal.reason == Refusal.Reason.RECURSION) {
        leaveToC1(method);
      }
      refusals.add(method.toString(), refusal, triesAgain);
      if (triesAgain) {
        return;
      }
    }
    heir.hear(compilation);
    session.cuts.endFor(id, session.vm);
  }

  /** For good, as C2's frame is too large. The VM then takes the profiling out of C1's code. */
  private void leaveToC1(VmMethod method) {
    if (VmCompilers.hasCompilerFor(Jit.PROFILING)
        && !method.hasFlags(Unpublished.METHOD_NOT_FOR_C1)) {
      method.addFlags(Unpublished.METHOD_NOT_FOR_C2);
      plan.profileAgain(method.id());
    }
  }
}
