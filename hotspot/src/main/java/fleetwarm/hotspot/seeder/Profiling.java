package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.contexts.Contexts;
import fleetwarm.hotspot.heritage.Heir;
import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.machine.CpuTime;
import fleetwarm.hotspot.record.Tap;
import fleetwarm.hotspot.seeder.Settling.Phase;
import fleetwarm.hotspot.vm.Marking;
import fleetwarm.hotspot.vm.VmFlags;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/** Takes a census of the profiles now and then, and holds C2 until they have settled. */
final class Profiling implements AutoCloseable {
  private static final long LEAST_PAUSE_NS = 100_000_000;
  private static final long LONGEST_PAUSE_NS = 5_000_000_000L;

  /** A census takes one part in so many of a core. */
  private static final int WHILE_BUSY = 50;

  private static final int WHILE_IDLE = 500;
  private static final int FEW_COMPILES = 20;

  private final Heir heir;
  private final Thresholds thresholds = new Thresholds();
  private final FullProfiles fullProfiles;
  private final Settling settling = new Settling(Runtime.getRuntime().availableProcessors());
  private final @Nullable PrintStream log;
  private final long metaspaceLimit;
  private Phase phase;
  private boolean isOver;
  private int lastCompile;
  private long facts;
  private long work;
  private long bytes;
  private long nextNs = System.nanoTime();

  /** An operator who is to vouch should hear when it is too early for that. */
  Profiling(@Nullable PrintStream log, Heir heir) {
    this.heir = heir;
    fullProfiles = new FullProfiles(heir.respite);
    this.log = log;
    metaspaceLimit = VmFlags.isGiven("MaxMetaspaceSize") ? VmFlags.get("MaxMetaspaceSize") : 0;
    Thresholds.profileFromTheFirstCall();
    Thresholds.trustReceivers();
    RowLoops.install();
    Contexts.install();
    isOver = !thresholds.mayHold();
    phase = isOver ? Phase.SETTLED : Phase.OPENING;
  }

  Phase phase() {
    return phase;
  }

  /** What all profiles took at the last census. */
  long bytes() {
    return bytes;
  }

  /**
   * From now on a method gets its profile as late as under plain {@code java}, and C2's code as
   * soon. A later compile may meet a full heap.
   */
  void workAsUsual() {
    thresholds.profileAsUsual();
    end();
  }

  /** Lets the heir work, which gives the plan its hottest methods, and may end the wait early. */
  void inherit(Session session, CompilePlan plan) {
    boolean hadHeritage = heir.hasHeritage();
    if (hadHeritage
        && heir.isThrough(!plan.hasHottest(), System.nanoTime(), CpuTime.ofProcessNs())) {
      heir.advance(session.vm, session.capturer, /* waits= */ false);
      settling.endAt(Census.take().facts());
      plan.inheritedEnough();
    }
    heir.advance(session.vm, session.capturer, !isOver && settling.phase() == Phase.PROFILING);
    for (Heir.Ripe ripe = heir.nextRipe(); ripe != null; ripe = heir.nextRipe()) {
      plan.inherit(ripe.method(), ripe.rank());
    }
    if (heir.hasHeritage() && !hadHeritage) {
      tell("fleetwarm: this seeder starts from what an earlier one has learnt");
    }
    follow(settling.phase());
  }

  /** Takes a census if one is due. */
  void look() {
    long nowNs = System.nanoTime();
    if (nowNs - nextNs < 0 || (metaspaceLimit <= 0 && (isOver || isSteady()))) {
      return;
    }
    if (Make.WALKS_KEEP_CLASSES && metaspaceLimit <= 0 && Marking.isUnderWay()) {
      return;
    }
    lastCompile = Tap.lastCompile();
    Census census = Census.take();
    if (metaspaceLimit > 0 && metaspaceLimit + census.bytes() > 0) {
      // The limit is for the service's classes, and a seeder has more and larger profiles.
      VmFlags.set("MaxMetaspaceSize", metaspaceLimit + census.bytes());
    }
    if (!isOver) {
      long ownWork = census.work() - heir.addedWork();
      follow(settling.next(ownWork, census.facts(), CpuTime.ofProcessNs(), nowNs));
    }
    boolean idles = census.facts() == facts && census.work() - work < work / WHILE_IDLE;
    facts = census.facts();
    work = census.work();
    bytes = census.bytes();
    long pauseNs = (idles ? WHILE_IDLE : WHILE_BUSY) * (System.nanoTime() - nowNs);
    long mostNs = phase == Phase.OPENING ? Settling.OPENING_NS : LONGEST_PAUSE_NS;
    nextNs = nowNs + Math.clamp(pauseNs, LEAST_PAUSE_NS, mostNs);
  }

  /** See {@link FullProfiles#reserveC2}. */
  void reserveC2(boolean reserved) {
    fullProfiles.reserveC2(reserved);
  }

  /** For good, as somebody has vouched for the traffic so far, or the service ends. */
  void end() {
    isOver = true;
    enter(Phase.SETTLED);
  }

  /** Much that is new would have kept C1 busy. */
  private boolean isSteady() {
    return phase == Phase.SETTLED && Tap.lastCompile() - lastCompile < FEW_COMPILES;
  }

  private void follow(Phase next) {
    if (!isOver) {
      enter(next);
    }
  }

  private void enter(Phase next) {
    Phase before = phase;
    phase = next;
    if (next == Phase.PROFILING && before != Phase.PROFILING) {
      thresholds.hold(true);
      fullProfiles.hold(true);
      tell("fleetwarm: this seeder is profiling the service, and C2 waits for that");
    } else if (next != Phase.PROFILING && before == Phase.PROFILING) {
      thresholds.hold(false);
      fullProfiles.hold(false);
      tell("fleetwarm: this seeder's profiles have settled, and C2 compiles them");
    }
  }

  void tell(String line) {
    if (log != null) {
      log.println(line);
    }
  }

  @Override
  public void close() {
    thresholds.restore();
    fullProfiles.close();
    Contexts.stopSampling();
    phase = Phase.SETTLED;
  }
}
