package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.election.Volunteer;
import fleetwarm.hotspot.fingerprint.Fingerprint;
import fleetwarm.hotspot.install.SharedCode;
import fleetwarm.hotspot.memory.MemoryBudget;
import fleetwarm.hotspot.memory.NativeMemory;
import fleetwarm.sharing.ClientTransport;
import org.jspecify.annotations.Nullable;

/**
 * Starts an instance's {@link Work} anew after the service's heap was full. The error may have cut
 * any change to its tables short, so none of them is used again. Installed code stays, and the next
 * client learns whether it was revoked meanwhile. It also starts it anew as a seeder's once the
 * instance is chosen.
 */
final class Comeback {
  /** Each wait is twice as long as the last, so a service that lives at its limit is left alone. */
  private static final long FIRST_WAIT_NS = 1_000_000_000;

  /** For the closed client's threads to end. */
  private static final long ENDING_NS = 500_000_000;

  private final Instance instance;
  private final Monitor monitor;
  private final Measuring measuring;
  private final MemoryBudget budget = new MemoryBudget();
  private final NativeMemory memory = new NativeMemory();
  private @Nullable ClientTransport started;
  private boolean mayHaveCode;

  Comeback(Instance instance, Monitor monitor, Measuring measuring) {
    this.instance = instance;
    this.monitor = monitor;
    this.measuring = measuring;
  }

  /**
   * Until the exit. If it ends sooner, nobody would hear of a revocation, so all shared code goes.
   */
  void share(Options options, Fingerprint build) throws InterruptedException {
    try {
      keepSharing(options, build);
    } finally {
      if (mayHaveCode && !instance.exiting) {
        dropCode();
      }
      measuring.close();
    }
  }

  /** A seeder's hooks cannot be set twice, so it has one try. */
  private void keepSharing(Options options, Fingerprint build) throws InterruptedException {
    for (long waitNs = FIRST_WAIT_NS; ; waitNs *= 2) {
      try {
        // One whose heap has been full is not fit to seed.
        if (options.autoSeed && waitNs == FIRST_WAIT_NS) {
          volunteer(options, build);
        } else {
          work(options, build, null);
        }
        return;
      } catch (OutOfMemoryError e) {
        if (options.seed) {
          throw e;
        }
      }
      monitor.stopped();
      if (!instance.room.await(waitNs) || !clearAway(/* wasFull= */ true)) {
        return;
      }
    }
  }

  /** It takes code until it is chosen, so that no start waits for the choice. */
  private void volunteer(Options options, Fingerprint build) throws InterruptedException {
    boolean isDeclared = !options.evidence.mayBeAnotherProgram();
    try (Volunteer volunteer =
        new Volunteer(
            options.configFor(build), isDeclared, budget, new Work.Wake(instance), instance.log)) {
      work(options, build, volunteer);
      if (!instance.exiting) {
        dropCode(); // It collects no profile, and no revocation would reach it until the next work.
      }
      if (instance.exiting || (monitor.hasReceivedCode() && !clearAway(/* wasFull= */ false))) {
        return;
      }
      Fingerprint covered = build.withCoverage();
      boolean isSameBuild = covered.get().equals(build.get());
      if (instance.exiting) {
        return;
      } else if (isSameBuild) {
        instance.log.println("fleetwarm: this instance was chosen to seed its build");
        options.startSeeding(instance.log);
        work(options, covered, volunteer);
      } else {
        instance.log.println(
            "fleetwarm: not seeding: its code's files have changed since its start. Restart it, or name them with --not-code.");
        volunteer.quit();
        work(options, build, null);
      }
    }
  }

  private void work(Options options, Fingerprint build, @Nullable Volunteer volunteer)
      throws InterruptedException {
    ClientTransport transport = monitor.connect(options, build, instance.log);
    Work work = new Work(instance, options, build, transport, budget, memory, volunteer);
    started = transport;
    mayHaveCode = !options.seed;
    work.run(monitor, measuring);
  }

  private void dropCode() {
    SharedCode.dropAll();
    monitor.dropped();
  }

  private boolean clearAway(boolean wasFull) {
    if (started != null) {
      started.close();
      started = null;
    }
    boolean goesOn =
        wasFull ? instance.room.await(ENDING_NS) : instance.room.awaitWithoutTrying(ENDING_NS);
    memory.freeBlocks();
    return goesOn;
  }
}
