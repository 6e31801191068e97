package fleetwarm.lab.faults;

import java.util.EnumSet;
import java.util.List;

/** The faults. Unless it says otherwise, a step hits the largest minority. */
enum Step {
  KILL,
  PAUSE,
  EMPTY_DISK,
  OLD_DISK,
  DAMAGED_DISK,
  WIPE_EACH,
  KILL_MAJORITY,
  /** Lasts until a new instance has served its requests and ended. */
  KILL_ALL,
  /** Lasts until a new instance has served its requests and ended. */
  PAUSE_ALL,
  /** One of the only holders of some entries loses its disk, while the others are paused. */
  AMBUSH_EMPTY,
  AMBUSH_DAMAGED,
  AMBUSH_OLD,
  /** All are killed, and only a majority comes back at first. */
  POWER_CUT,
  /** Lasts until the next retire has failed, which must drop nothing. */
  PAUSE_RETIRE,
  /** A member is replaced while its process goes on, with a minority on its side of a partition. */
  TWIN,
  /** Links of 20 kB/s. */
  SLOW_MINORITY,
  /** Round trips of 200 ms and then 800 ms, on all links. */
  SLOW_ALL;

  /** The schedules that a run can be given by name. */
  enum Suite {
    PROCESSES(KILL, AMBUSH_DAMAGED),
    REPLICATION(AMBUSH_OLD, SLOW_ALL);

    private final Step first;
    private final Step last;

    Suite(Step first, Step last) {
      this.first = first;
      this.last = last;
    }

    List<Step> steps() {
      return List.copyOf(EnumSet.range(first, last));
    }
  }

  boolean needsSwitchboard() {
    return this == TWIN || this == SLOW_MINORITY || this == SLOW_ALL;
  }
}
