package fleetwarm.hotspot.instance;

import fleetwarm.client.ProfileStore;
import fleetwarm.hotspot.election.Volunteer;
import fleetwarm.hotspot.fingerprint.Fingerprint;
import fleetwarm.hotspot.install.RightOfWay;
import fleetwarm.hotspot.install.SharedCode;
import fleetwarm.hotspot.install.Training;
import fleetwarm.hotspot.memory.MemoryBudget;
import fleetwarm.hotspot.memory.NativeMemory;
import fleetwarm.hotspot.receiver.Receiver;
import fleetwarm.hotspot.role.Role;
import fleetwarm.hotspot.role.Standing;
import fleetwarm.hotspot.seeder.Seeder;
import fleetwarm.hotspot.vm.Holds;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Run;
import fleetwarm.sharing.ClientTransport;
import fleetwarm.sharing.Division;
import fleetwarm.sharing.Sharing;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Wires together the parts that share code, and runs them on the gate's thread until the exit, or
 * until the instance is chosen to seed.
 */
final class Work implements Monitor.Source {
  private static final long REVOKED_PAUSE_NS = 500_000_000;

  private final Instance instance;
  private final ClientTransport transport;
  private final Standing standing = new Standing(new Herald());
  private final Role role;
  private final Runnable wake;
  private final boolean seeds;
  private final @Nullable Volunteer volunteer;
  private boolean hasSatOut;
  private boolean isControl;

  Work(
      Instance instance,
      Options options,
      Fingerprint build,
      ClientTransport transport,
      MemoryBudget budget,
      NativeMemory memory,
      @Nullable Volunteer volunteer) {
    Holds.haveAllocationsWait();
    this.instance = instance;
    this.transport = transport;
    this.volunteer = volunteer;
    seeds = options.seed;
    wake = new Wake(instance);
    long bytes = seeds ? memory.planForSeeder() : memory.plan(budget);
    Sharing.Wiring wiring = new Sharing.Wiring(transport, wake, memory, bytes);
    role = seeds ? seeder(options, build, budget, wiring) : receiver(wiring, budget, memory);
  }

  private static Role receiver(Sharing.Wiring wiring, MemoryBudget budget, NativeMemory memory) {
    long way = RightOfWay.begin();
    try {
      return new Receiver(wiring, budget, memory);
    } finally {
      RightOfWay.end(way);
    }
  }

  private Role seeder(
      Options options, Fingerprint build, MemoryBudget budget, Sharing.Wiring wiring) {
    LastHook.prepare(instance.threads);
    Division division =
        volunteer != null
            ? volunteer.divisionOf(options.cache.cohort())
            : new Division(options.cache.cohort(), /* divides= */ options.autoSeed);
    transport.tell(division);
    Training.hide(true);
    return new Seeder(setup(instance, options, build, division, standing, budget), wiring);
  }

  static Seeder.Setup setup(
      Instance instance,
      Options options,
      Fingerprint build,
      Division division,
      Standing standing,
      MemoryBudget budget) {
    return new Seeder.Setup(
        options.publicPatterns,
        build,
        options.evidence,
        !options.cache.name().isEmpty() && options.evidence.source().isEmpty(),
        division,
        new ProfileStore(options.configFor(build)),
        instance.log,
        standing,
        budget);
  }

  void run(Monitor monitor, Measuring measuring) throws InterruptedException {
    Explainer explainer = new Explainer(role, wake);
    try {
      if (measuring.isDrawn() && role instanceof Receiver receiver) {
        receiver.takeNoMore();
      }
      while (goesOn() && !transport.isRevoked()) {
        long pauseNs = seeds ? role.work(System.nanoTime()) : receive();
        measure(measuring);
        explainer.work(System.nanoTime());
        monitor.work(this, System.nanoTime());
        if (volunteer != null && seeds) {
          volunteer.follow(role, standing, System.nanoTime());
        } else if (volunteer != null && (instance.drains || isControl)) {
          volunteer.close();
        } else if (volunteer != null) {
          volunteer.watch(role.sharing(), System.nanoTime());
        }
        pause(role.sharing().hasWork() ? 0 : pauseNs);
      }
      if (!instance.exiting && transport.isRevoked()) {
        sitOutRevocation(monitor, explainer);
      }
      if (!instance.exiting) {
        transport.hush();
      } else if (!hasSatOut) {
        if (volunteer != null && !seeds && !isControl) {
          volunteer.leave(role.sharing());
        }
        role.finish(Objects.requireNonNullElse(instance.exit, Role.Exit.OTHER));
        if (volunteer != null && seeds) {
          volunteer.finish(role, standing);
        }
      }
    } finally {
      role.close();
      try {
        explainer.close();
      } finally {
        // Also with a full heap, where each try of the client's costs the service two collections.
        if (hasSatOut) {
          transport.close();
        } else {
          role.sharing().close();
        }
      }
      monitor.sample(this);
    }
  }

  private long receive() {
    long way = RightOfWay.begin();
    try {
      return role.work(System.nanoTime());
    } finally {
      RightOfWay.end(way);
    }
  }

  private void measure(Measuring measuring) {
    if (role.sharing().crowd() > 0) {
      measuring.goOn();
    }
    if (!isControl && measuring.isControl()) {
      isControl = true;
      instance.log.println(
          "fleetwarm: this instance was drawn as a control, and takes no shared code. See 'fleetwarm savings'.");
    }
  }

  private boolean goesOn() {
    return !instance.exiting
        && (seeds || volunteer == null || instance.drains || !volunteer.isChosen());
  }

  /**
   * The role gets no more turns until the exit, so nothing that it remembers can bring code back.
   */
  private void sitOutRevocation(Monitor monitor, Explainer explainer) {
    hasSatOut = true;
    role.close();
    SharedCode.dropAll();
    if (seeds) {
      instance.log.println("fleetwarm: this instance seeds no more, since its build is revoked");
      if (volunteer != null) {
        volunteer.quit();
      } else {
        standing.reach(Run.State.FAILED, "its build is revoked");
      }
    }
    while (!instance.exiting) {
      transport.reportRevoked();
      explainer.work(System.nanoTime());
      monitor.work(this, System.nanoTime());
      pause(REVOKED_PAUSE_NS);
    }
  }

  private static void pause(long ns) {
    // An interrupt from the service would end every pause at once.
    var unused = Thread.interrupted();
    LockSupport.parkNanos(ns);
  }

  @Override
  public void addStatistics(Map<String, Number> statistics) {
    role.sharing().addStatistics(statistics);
    role.addStatistics(statistics);
    statistics.put("seeder", seeds ? 1 : 0);
    statistics.put(Monitor.WEIGHT, role.isSlow() ? Monitor.LOW_WEIGHT : Monitor.FULL_WEIGHT);
    statistics.put("control", isControl ? 1 : 0);
  }

  @Override
  public String whyCold(Map<String, Number> statistics) {
    if (isControl) {
      return Census.CONTROL;
    }
    return seeds
        ? standing.inCensus()
        : Monitor.whyCold(statistics, volunteer != null && volunteer.lacksRoom());
  }

  /** Passes on what the standing has decided. */
  private final class Herald implements Standing.Listener {
    @Override
    public void changed(Run.State state, String detail) {
      if (state == Run.State.SEEDED) {
        role.sharing().reportRun(state, detail); // It waits for the code to be saved.
      } else {
        transport.reportRun(state, detail);
      }
      if (state == Run.State.UNABLE) {
        instance.cannotSeed(detail);
      }
    }

    @Override
    public void gaveUpAtAFile(String why, String advice) {
      transport.reportRun(Run.State.UNABLE, Standing.withoutTheFile(why));
      instance.cannotSeed(why + ": " + advice, Standing.withoutTheFile(why));
    }
  }

  /** The client keeps it, and must not keep the role by that. */
  static final class Wake implements Runnable {
    private final Instance instance;

    Wake(Instance instance) {
      this.instance = instance;
    }

    @Override
    public void run() {
      instance.wake();
    }
  }
}
