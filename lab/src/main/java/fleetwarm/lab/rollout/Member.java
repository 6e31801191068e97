package fleetwarm.lab.rollout;

import fleetwarm.lab.report.Life.Role;
import fleetwarm.lab.services.Oddity;
import fleetwarm.lab.services.Traffic;

/**
 * One instance in the plan of a rollout.
 *
 * @param launchSeconds after the rollout's start; negative for one that is already running then
 * @param seeding for the stock JVM
 */
record Member(Role role, Variant variant, int shard, double launchSeconds, Seeding seeding) {
  enum Seeding {
    NEVER,
    ALWAYS,
    IF_CHOSEN
  }

  boolean maySeed() {
    return seeding != Seeding.NEVER && role != Role.CONTROL;
  }

  /** What decides an instance's responses, its shard number aside. */
  record Variant(int build, Oddity oddity, Traffic traffic) {
    /** Instances with equal labels do the same kind of work, and so have the same full speed. */
    String label() {
      return traffic.mix().cohort() + " " + oddity + " " + traffic.lateChanges();
    }
  }
}
