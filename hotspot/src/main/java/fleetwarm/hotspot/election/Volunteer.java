package fleetwarm.hotspot.election;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Candidacy;
import fleetwarm.client.Candidacy.Fitness;
import fleetwarm.hotspot.machine.CpuTime;
import fleetwarm.hotspot.memory.MemoryBudget;
import fleetwarm.hotspot.memory.RoomToBid;
import fleetwarm.hotspot.memory.SeedingRoom;
import fleetwarm.hotspot.role.Role;
import fleetwarm.hotspot.role.Standing;
import fleetwarm.hotspot.vm.Definitions;
import fleetwarm.hotspot.vm.Marking;
import fleetwarm.protocol.Answer.Casting;
import fleetwarm.protocol.Request.Bid;
import fleetwarm.protocol.Stance;
import fleetwarm.sharing.Division;
import fleetwarm.sharing.Sharing;
import java.io.PrintStream;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * Stands for election as a seeder. Until it is chosen it tells what the cache lacks, and from then
 * on how far it has got.
 */
public final class Volunteer implements Candidacy.Listener, AutoCloseable {
  /** A probe or a build step that has inherited the options is mostly over by then. */
  private static final int UNDECLARED_DELAY_MS = 5_000;

  private static final long FIRST_LOOK_NS = 4_000_000_000L;
  private static final long LONGEST_GAP_NS = 600_000_000_000L;
  private static final long JUDGE_NS = 1_000_000_000L;

  /** A lack counts if it is of more methods than this, and than a twentieth of the cache's. */
  private static final int FEW_METHODS = 2;

  private static final int ROUTINES_PER_LACK = 20;

  private final MemoryBudget budget;
  private final Runnable wake;
  private final PrintStream log;
  private final Candidacy candidacy;
  private final RoomToBid room = new RoomToBid();
  private final long startNs = System.nanoTime();
  private final Starvation starvation = new Starvation();
  private long dueNs = startNs + FIRST_LOOK_NS;
  private @Nullable Progress progress;
  private @Nullable ServiceTime serviceTime;
  private @Nullable Lack lack;
  private volatile Fitness fitness = Fitness.FIT;
  private boolean hasToldOfRoom;
  private boolean hadCode;

  /** Starts to ask, on another thread. That calls {@code wake} once this instance is chosen. */
  public Volunteer(
      Callable<CacheClient.Config> config,
      boolean isDeclared,
      MemoryBudget budget,
      Runnable wake,
      PrintStream log) {
    this.budget = budget;
    this.wake = wake;
    this.log = log;
    candidacy = Candidacy.start(config, isDeclared ? 0 : UNDECLARED_DELAY_MS, this);
  }

  @Override
  public Fitness fitness() {
    fitness = room.judge(budget.room(), System.nanoTime());
    return fitness;
  }

  /** Whether it has stopped bidding, as its container has too little memory left. */
  public boolean lacksRoom() {
    return fitness == Fitness.UNFIT;
  }

  @Override
  public void heard(Stance stance) {
    if (stance == Stance.WATCHING) {
      Definitions.stop();
    } else if (stance == Stance.SEEDING) {
      wake.run();
    }
  }

  @Override
  public void warn(String message) {
    log.println("fleetwarm: " + message);
  }

  public boolean isChosen() {
    return candidacy.stance().holdsAPlace();
  }

  /** For an instance that is chosen. */
  public Division divisionOf(String cohort) {
    return new Division(cohort, candidacy.place().roundTag(), candidacy.place().goesOn());
  }

  /** For an instance that takes code. It looks ever less often. */
  public void watch(Sharing<?> sharing, long nowNs) {
    candidacy.seeCrowd(sharing.crowd());
    int bar = candidacy.bar();
    boolean knowsTheCache = knowsTheCache(sharing);
    if (lacksRoom() && !hasToldOfRoom && knowsTheCache && sharing.routineCount() == 0) {
      hasToldOfRoom = true;
      warn("not seeding: " + SeedingRoom.TOO_LITTLE);
    }
    if (nowNs - dueNs >= 0 && bar != Casting.NO_REPORTS && knowsTheCache && !Marking.isUnderWay()) {
      dueNs = nowNs + Math.min((nowNs - startNs) / 2, LONGEST_GAP_NS);
      int least = Math.max(FEW_METHODS, sharing.routineCount() / ROUTINES_PER_LACK);
      int lacking = lack().above(Math.max(bar, least), sharing);
      if (lacking > 0) {
        candidacy.reportLack(lacking);
      }
    }
  }

  /** For such an instance, at its exit. */
  public void leave(Sharing<?> sharing) {
    if (fitness == Fitness.NOT_KNOWN_YET && knowsTheCache(sharing) && sharing.routineCount() == 0) {
      warn("not seeding: " + RoomToBid.TOO_SHORT);
    }
  }

  private static boolean knowsTheCache(Sharing<?> sharing) {
    return !sharing.awaitsPack() && !sharing.hasWork() && sharing.crowd() > 0;
  }

  /** For a seeder. */
  public void follow(Role seeder, Standing standing, long nowNs) {
    if (hadCode && !standing.hasCode()) {
      candidacy.startOver(); // Its build was retired.
      progress = null;
    }
    hadCode = standing.hasCode();
    if (!isChosen() || (progress != null && nowNs - dueNs < 0)) {
      return;
    }
    progress = progress != null ? progress : new Progress(nowNs);
    dueNs = nowNs + JUDGE_NS;
    Role.Output output = seeder.output();
    if (serviceTime == null && !output.hasMoreToCome()) {
      serviceTime = new ServiceTime();
    }
    long cpuNs = CpuTime.ofProcessNs();
    long serviceNs = serviceTime == null ? 0 : serviceTime.at(cpuNs);
    Stance stance = progress.judge(output, cpuNs, serviceNs, nowNs);
    if (starvation.judge(seeder.keepsC2Waiting(), cpuNs, nowNs)
        && standing.stance(stance) == Stance.SEEDING) {
      candidacy.report(Stance.SEEDING, Bid.STARVES);
      return;
    }
    report(standing.stance(stance), seeder.sharing());
    if (stance == Stance.DONE && standing.stance(stance) == stance) {
      seeder.hasHadTraffic();
    }
  }

  /** For a seeder that has done all that it does at its exit. */
  public void finish(Role seeder, Standing standing) {
    if (isChosen() && standing.stance(Stance.QUIT) == Stance.DONE) {
      report(Stance.DONE, seeder.sharing());
    }
  }

  private void report(Stance stance, Sharing<?> sharing) {
    int lacking = stance == Stance.DONE ? lack().above(0, sharing) : 0;
    candidacy.report(stance, stance == Stance.QUIT ? Bid.GAVE_UP : lacking);
    if (stance == Stance.DONE) {
      warn("this seeder has saved the code for its traffic so far");
    }
  }

  /** Made late, as a start has better things to do. */
  private Lack lack() {
    if (lack == null) {
      lack = new Lack();
    }
    return lack;
  }

  /** For a seeder that can publish nothing more. Any thread may call it. */
  public void quit() {
    candidacy.report(Stance.QUIT, 0);
  }

  @Override
  public void close() {
    candidacy.close();
  }
}
