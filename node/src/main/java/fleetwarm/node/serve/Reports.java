package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Request.Outcome;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Takes one channel's reports of installs, and sets how thinly instances sample for them. It holds
 * no tallies itself, so followers that only wait cost none. Any thread may call it.
 */
final class Reports {
  private static final long HALF_LIFE_MS = 10_000;

  /** Of the instances that have booted lately, about so many report on each variant. */
  private static final int REPORTS_WANTED = 16;

  final String cohort;

  private final TallyCache tallies;
  private final BuildId build;
  private final AtomicLong version = new AtomicLong();
  private final AtomicInteger recentBoots = new AtomicInteger();
  private final AtomicInteger publishersBoots = new AtomicInteger();
  private long halvedAtMs;

  Reports(TallyCache tallies, BuildId build, String cohort, long nowMs) {
    this.tallies = tallies;
    this.build = build;
    this.cohort = cohort;
    halvedAtMs = nowMs;
  }

  /** It may read the disk, as may the next. */
  void add(List<Outcome> outcomes, long entries) {
    tallies.add(build, cohort, outcomes, entries);
    version.incrementAndGet();
  }

  Ranking ranking(Shelf shelf) {
    return new Ranking(cohort, tallies.of(build, cohort), Repairs.arrivalOfRequest(shelf, build));
  }

  /** Grows with every report. */
  long version() {
    return version.get();
  }

  void countBoot(boolean isReader) {
    publishersBoots.addAndGet(isReader ? 0 : 1);
    recentBoots.incrementAndGet();
  }

  int recentBoots() {
    return recentBoots.get();
  }

  int publishersBoots() {
    return publishersBoots.get();
  }

  int oneIn() {
    return 1 + recentBoots.get() / REPORTS_WANTED;
  }

  /** Only the channel's worker calls this. */
  void age(long nowMs) {
    if (nowMs - halvedAtMs >= HALF_LIFE_MS) {
      halvedAtMs = nowMs;
      recentBoots.updateAndGet(boots -> boots / 2);
      publishersBoots.updateAndGet(boots -> boots / 2);
    }
  }
}
