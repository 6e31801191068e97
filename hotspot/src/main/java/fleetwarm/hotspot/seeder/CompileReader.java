package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.capture.Entry;
import fleetwarm.hotspot.capture.Places;
import fleetwarm.hotspot.capture.Refusal;
import fleetwarm.hotspot.heritage.Heir;
import fleetwarm.hotspot.heritage.ProfileWriter;
import fleetwarm.hotspot.install.OwnCode;
import fleetwarm.hotspot.install.Tripwires;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.record.NanChecks;
import fleetwarm.hotspot.record.Receivers;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.record.Tap;
import fleetwarm.hotspot.seeder.Schedule.Stage;
import fleetwarm.hotspot.seeder.Settling.Phase;
import fleetwarm.hotspot.vm.Holds;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Marking;
import fleetwarm.hotspot.vm.Redefined;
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

  final Heir heir;
  final ProfileWriter profileWriter;
  final Refusals refusals = new Refusals();
  final AtomicLong compiles = new AtomicLong();
  final AtomicLong busyNs = new AtomicLong();

  /** Whether a full heap has ended the thread. It could not have said so itself. */
  volatile boolean starved;

  /** Whether C2 waits now for the profiles to settle. */
  volatile boolean isProfiling;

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
  private int unloaded;
  private volatile boolean finishing;
  private volatile boolean hasHeldC2;
  private volatile boolean hasMoreToCome = true;
  private volatile long finishByNs;
  private volatile @Nullable Tap opened;

  CompileReader(Seeder.Setup setup, Runnable wake) {
    this.setup = setup;
    this.wake = wake;
    heir = new Heir(setup.estate(), setup.division());
    profileWriter = new ProfileWriter(setup.estate());
  }

  /** Whether it is still profiling, or has yet to ask for some of the code. */
  boolean hasMoreToCome() {
    return hasMoreToCome;
  }

  /** Whether hot methods lack code because C2 was made to wait. */
  boolean hasHeldC2() {
    return hasHeldC2;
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
        Tap tap = openTap()) {
      opened = tap;
      Receivers.install();
      read(tap, profiling);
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
      hasMoreToCome = false;
    }
  }

  /** No code may be shared that was compiled before the tripwires. */
  private static Tap openTap() {
    Tripwires.layForStatics();
    Holds.neverWaitHere();
    return new Tap();
  }

  private void read(Tap tap, Profiling profiling) {
    Session session = new Session(setup, loaders, new Places());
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
      Schedule schedule = new Schedule(profiling, setup.division());
      long trips = Tripwires.trips();
      boolean wasFinishing = false;
      boolean wasDraining = false;
      long nextCount = COMPILES_BETWEEN_COUNTS;
      long proxiesNs = System.nanoTime();
      for (long lastNs = proxiesNs; tap.isOpen() && !isOverdue(); ) {
        session = session.renewedIfStale();
        boolean finishes = finishing; // Read first, as no request to start over comes after it.
        boolean draining = drains; // Likewise.
        if (startsOver || trips != Tripwires.trips()) {
          trips = Tripwires.trips(); // Instances will drop what folds a static that is located.
          startsOver = false;
          schedule = schedule.anew();
          wasFinishing = false;
          wasDraining = false;
        }
        if ((finishes && !wasFinishing) || (draining && !wasDraining)) {
          profiling.end();
          schedule.hurry();
        }
        wasFinishing = finishes;
        wasDraining = draining;
        Phase before = profiling.phase();
        profiling.look();
        if (before == Phase.OPENING && profiling.phase() == Phase.PROFILING) {
          withheld.clear();
        }
        handOver(profiling.phase());
        try {
          profiling.inherit(session);
          schedule.advance(session.vm);
          Stage stage = schedule.stage();
          boolean hasHadAllHot = profiling.phase() == Phase.SETTLED && stage != Stage.HOT;
          if (heir.hasWaited() && hasHadAllHot && !isCutShort) {
            profileWriter.writeIfBetter(session.vm, session.capturer, heir, stage == Stage.DONE);
          }
          hasMoreToCome = stage != Stage.DONE || profiling.phase() != Phase.SETTLED;
          isProfiling = profiling.phase() == Phase.PROFILING;
          hasHeldC2 = isProfiling || (hasHeldC2 && stage == Stage.HOT);
          if (finishes && stage != Stage.HOT && !complete) {
            complete = classes.lookAtAll();
          }
          if ((finishes || draining) && stage == Stage.DONE && classes.lookAtAll()) {
            if (finishes) {
              return;
            }
            wasDraining = false;
            drains = false;
          }
          session.vm.release();
          boolean hasRecord =
              tap.await(
                  finishing || draining ? HURRIED_MS : stage == Stage.DONE ? IDLE_MS : SWEEPING_MS);
          if (!classes.glance()) {
            tap.close();
            profiling.close();
            watchUntilTheEnd(classes);
          } else if (hasRecord) {
            lastNs = System.nanoTime();
            session = session.renewedIfStale();
            take(tap, session, schedule);
            handOver(profiling.phase());
            if (lastNs - proxiesNs > SWEEP_NS && !Marking.isUnderWay()) {
              Sweep.keepProxiesApart(session.vm);
              proxiesNs = lastNs;
            }
            if (compiles.get() >= nextCount && !Marking.isUnderWay()) {
              nextCount = compiles.get() + COMPILES_BETWEEN_COUNTS;
              session = withoutUnloaded(session, schedule);
            }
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

  private Session withoutUnloaded(Session session, Schedule schedule) {
    unloaded += profileWriter.forgetUnloaded(session.vm);
    if (unloaded < MANY_UNLOADED) {
      return session;
    }
    schedule.forgetUnloaded(session.vm);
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

  private void take(Tap tap, Session session, Schedule schedule) {
    try {
      Compilation compilation = tap.take(session.vm);
      if (compilation != null && !OwnCode.has(compilation.method().holder.mirror())) {
        capture(compilation, session, schedule);
      }
    } catch (Redefined e) {
      schedule.makeUpFor(tap.lastTaken());
    }
  }

  private void capture(Compilation compilation, Session session, Schedule schedule) {
    VmMethod method = compilation.method();
    compiles.incrementAndGet();
    ClassLoader loader = method.holder.mirror().getClassLoader();
    // The agent's first classes may be on the service's class path.
    boolean isOurs = method.holder.mirror().getName().startsWith("fleetwarm.hotspot.");
    if (loader != null && loader != ClassLoader.getPlatformClassLoader() && !isOurs) {
      sawServiceCode = true;
    }
    try {
      if (schedule.hear(compilation)) {
        Entry entry = session.capturer.capture(compilation);
        boolean isLukewarm = schedule.stage() == Schedule.Stage.LUKEWARM;
        boolean anyCodeWillDo = isLukewarm && !heir.sparesNothingOn(method);
        withheld.add(
            new Finished(
                entry, compilation.id(), schedule.debuts.placeOf(compilation), anyCodeWillDo));
        heir.hear(method);
        profileWriter.hear(compilation, entry, isLukewarm);
        refusals.shared(method.toString());
        NanChecks.tryVectorsIn(method);
      }
    } catch (Refusal refusal) {
      boolean triesAgain = refusal.mended && schedule.compileAgain(compilation);
      if (!triesAgain && refusal.reason == Refusal.Reason.RECURSION) {
        schedule.leaveToC1(compilation);
      }
      refusals.add(method.toString(), refusal, triesAgain);
    }
  }
}
