package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.capture.Entry;
import fleetwarm.hotspot.capture.Places;
import fleetwarm.hotspot.capture.Refusal;
import fleetwarm.hotspot.install.OwnCode;
import fleetwarm.hotspot.install.Tripwires;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.record.Tap;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Marking;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmMethod;
import java.io.File;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The thread that takes each record from the tap, and makes an entry of it or steers C2. */
final class Reader implements Runnable {
  /** An entry, and HotSpot's number for its compile. */
  record Finished(Entry entry, int compileId) {}

  /** Each try hides all that it meets, but the next may get further and meet more. */
  private static final int MAX_RECOMPILES = 6;

  private static final int IDLE_MS = 250;
  private static final long SWEEP_NS = 2_000_000_000L;
  private static final long QUIET_NS = 200_000_000L;
  private static final long REST_NS = 10_000_000_000L;

  final Refusals refusals = new Refusals();
  final AtomicLong compiles = new AtomicLong();
  final AtomicLong busyNs = new AtomicLong();

  /** Whether a full heap has ended the thread. It could not have said so itself. */
  volatile boolean starved;

  /** Whether C2 has compiled a method that is not the JDK's. */
  volatile boolean sawServiceCode;

  /** Whether the thread ended because all that is hot was compiled. */
  volatile boolean complete;

  /** Asks for all that is hot to be compiled. This thread clears it when that is, and goes on. */
  volatile boolean drains;

  /** Asks for all of C2's code to be made again. This thread clears it when it begins to. */
  volatile boolean startsOver;

  private final Seeder.Setup setup;
  private final Runnable wake;
  private final Queue<Finished> finished = new ConcurrentLinkedQueue<>();
  private final Loaders loaders = new Loaders();
  private final Replacements replacements = new Replacements();
  private LongMap<Integer> recompiles = new LongMap<>();
  private volatile boolean finishing;
  private volatile long finishByNs;
  private volatile @Nullable Tap opened;

  Reader(Seeder.Setup setup, Runnable wake) {
    this.setup = setup;
    this.wake = wake;
  }

  static boolean isC2Busy() {
    return Steering.backlog() > 0;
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
      setup.unable().accept("its threads wait for C2, as under -Xbatch or -Xcomp");
      return;
    }
    try (Tap tap = new Tap()) {
      opened = tap;
      Tripwires.layForStatics();
      read(tap);
    } catch (OutOfMemoryError e) {
      starved = true;
    } catch (RuntimeException | LinkageError e) {
      UnsupportedJvm cause = UnsupportedJvm.behind(e);
      if (cause != null) {
        setup.unable().accept("this JVM is not supported: " + cause.getMessage());
      } else {
        // The reason goes to the cache, and a message may quote a path or a value.
        setup.log().println("fleetwarm: " + e);
        setup.unable().accept(e.getClass().getName());
      }
    }
  }

  private void read(Tap tap) {
    Session session = new Session(setup, loaders, new Places());
    try {
      Probe.run(tap, session);
      File changed = setup.build().changedFile();
      if (changed != null) {
        String why = "its code's files changed as it started, so no instance has its build";
        setup.unable().accept(why + ". If " + changed + " is no part of it, add --not-code");
        return;
      }
      session = session.renewedIfStale();
      ClassWatch classes = new ClassWatch(setup);
      int untraced = Tap.lastCompile();
      Sweep sweep = new Sweep();
      int sweeps = 0;
      long trips = Tripwires.trips();
      long startNs = System.nanoTime();
      long proxiesNs = startNs;
      for (long lastNs = startNs; tap.isOpen() && !isOverdue(); ) {
        session = session.renewedIfStale();
        boolean finishes = finishing; // Read first, as no request to start over comes after it.
        boolean draining = drains; // Likewise.
        if (startsOver || trips != Tripwires.trips()) {
          trips = Tripwires.trips(); // Instances will drop what folds a static that is located.
          startsOver = false;
          untraced = Tap.lastCompile();
          sweep = new Sweep();
          recompiles = new LongMap<>();
          sweeps = 0;
          startNs = System.nanoTime();
        }
        try {
          // A compile that was past its parsing when the hooks went in ends unheard, a little
          // later.
          if (sweeps == 0 || (sweeps == 1 && System.nanoTime() - startNs > SWEEP_NS)) {
            sweep.replaceUpTo(untraced, replacements, session.vm);
            sweeps++;
          }
          if ((finishes || draining) && isQuiet(lastNs)) {
            sweep.replaceUpTo(untraced, replacements, session.vm);
            if (!sweep.compileHot(session.vm)
                && replacements.isEmpty()
                && !isC2Busy()
                && classes.lookAtAll()) {
              if (finishes) {
                complete = true;
                return;
              }
              drains = false;
            }
            lastNs = System.nanoTime();
          }
          replacements.askAgain(session.vm);
          session.vm.release();
          boolean hasRecord = tap.await(finishing || draining ? 10 : IDLE_MS);
          if (!classes.glance()) {
            tap.close();
            watchUntilTheEnd(classes);
          } else if (hasRecord) {
            lastNs = System.nanoTime();
            session = session.renewedIfStale();
            take(tap, session, untraced);
            if (lastNs - proxiesNs > SWEEP_NS && !Marking.isUnderWay()) {
              sweep.keepProxiesApart(session.vm);
              proxiesNs = lastNs;
            }
            busyNs.addAndGet(System.nanoTime() - lastNs);
          } else if (System.nanoTime() - lastNs > REST_NS && session.vm.size() > 0) {
            session = session.rested();
          }
        } catch (Redefined e) {
          // The next record gets a new session.
        }
      }
      classes.lookAtAll();
    } finally {
      session.vm.release();
    }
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

  private static boolean isQuiet(long lastRecordNs) {
    return !isC2Busy() && System.nanoTime() - lastRecordNs > QUIET_NS;
  }

  private void take(Tap tap, Session session, int untraced) {
    Compilation compilation = tap.take(session.vm);
    if (compilation == null || OwnCode.has(compilation.method().holder.mirror())) {
      return;
    }
    VmMethod method = compilation.method();
    compiles.incrementAndGet();
    ClassLoader loader = method.holder.mirror().getClassLoader();
    if (loader != null && loader != ClassLoader.getPlatformClassLoader()) {
      sawServiceCode = true;
    }
    try {
      if (compilation.id() <= untraced) {
        compileAgain(compilation);
        return;
      }
      finished.add(new Finished(session.capturer.capture(compilation), compilation.id()));
      refusals.shared(method.toString());
      wake.run();
    } catch (Refusal refusal) {
      refusals.add(method.toString(), refusal, refusal.mended && compileAgain(compilation));
    } catch (Redefined e) {
      compileAgain(compilation);
    }
  }

  /** At once, since its callers may have inlined it by the time that it would be hot again. */
  private boolean compileAgain(Compilation compilation) {
    int tries = Objects.requireNonNullElse(recompiles.get(compilation.method().address), 0);
    if (tries == MAX_RECOMPILES) {
      return false;
    }
    recompiles.put(compilation.method().address, tries + 1);
    replacements.add(compilation.method(), compilation.id());
    return true;
  }
}
