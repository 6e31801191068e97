package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.seeder.Settling.Phase;
import fleetwarm.hotspot.vm.VmFlags;
import java.io.PrintStream;

/** Takes a census of the profiles now and then, and holds C2 until they have settled. */
final class Profiling implements AutoCloseable {
  private static final long LEAST_PAUSE_NS = 100_000_000;

  /** A census takes one part in so many of a core: while C2 waits for traffic that runs, or not. */
  private static final int WHILE_HELD = 50;

  private static final int WHILE_FREE = 500;

  private final Thresholds thresholds = new Thresholds();
  private final Settling settling = new Settling();
  private final PrintStream log;
  private final long metaspaceLimit;
  private Phase phase;
  private boolean isOver;
  private long facts;
  private long work;
  private long nextNs = System.nanoTime();

  Profiling(PrintStream log) {
    this.log = log;
    metaspaceLimit = VmFlags.isGiven("MaxMetaspaceSize") ? VmFlags.get("MaxMetaspaceSize") : 0;
    Thresholds.profileFromTheFirstCall();
    Thresholds.trustReceivers();
    isOver = !thresholds.mayHold();
    phase = isOver ? Phase.SETTLED : Phase.OPENING;
  }

  Phase phase() {
    return phase;
  }

  /** Takes a census if one is due. */
  void look() {
    long nowNs = System.nanoTime();
    if (nowNs - nextNs < 0 || (isOver && metaspaceLimit <= 0)) {
      return;
    }
    Census census = Census.take();
    if (metaspaceLimit > 0 && metaspaceLimit + census.bytes() > 0) {
      // The limit is for the service's classes, and a seeder has more and larger profiles.
      VmFlags.set("MaxMetaspaceSize", metaspaceLimit + census.bytes());
    }
    if (!isOver) {
      enter(settling.next(census.work(), census.facts(), nowNs));
    }
    long tookNs = System.nanoTime() - nowNs;
    boolean idles = census.facts() == facts && census.work() - work < work / WHILE_FREE;
    int share = phase == Phase.SETTLED || idles ? WHILE_FREE : WHILE_HELD;
    facts = census.facts();
    work = census.work();
    nextNs = nowNs + Math.max(LEAST_PAUSE_NS, share * tookNs);
  }

  /** For good, as somebody has vouched for the traffic so far, or the service ends. */
  void end() {
    isOver = true;
    enter(Phase.SETTLED);
  }

  private void enter(Phase next) {
    Phase before = phase;
    phase = next;
    if (next == Phase.PROFILING && before != Phase.PROFILING) {
      thresholds.hold(true);
      log.println("fleetwarm: this seeder is profiling the service, and C2 waits for that");
    } else if (next != Phase.PROFILING && before == Phase.PROFILING) {
      thresholds.hold(false);
      log.println("fleetwarm: this seeder's profiles have settled, and C2 compiles them");
    }
  }

  @Override
  public void close() {
    thresholds.hold(false);
    phase = Phase.SETTLED;
  }
}
