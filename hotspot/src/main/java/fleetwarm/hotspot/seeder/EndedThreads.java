package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.wire.ProcFiles;

/**
 * Stands in for the threads of a server that starts one for each connection: no look finds them.
 * Their CPU time is what the process has had and its living threads have not.
 */
final class EndedThreads {
  /** No Java thread has it. */
  static final long ID = 0;

  private final ProcFiles files = new ProcFiles();
  private final CpuClocks clocks = new CpuClocks();
  private long endedNs;

  /** It learns their time only at a look that finds a new thread and input on a socket. */
  Traffic.Reading read(boolean tookConnection) {
    int[] living = tookConnection ? files.tasks() : new int[0];
    if (living.length > 0) {
      long livingNs = 0;
      for (int task : living) {
        livingNs += clocks.ofThreadNs(task);
      }
      endedNs = Math.max(endedNs, clocks.ofProcessNs() - livingNs);
    }
    return new Traffic.Reading(ID, Traffic.State.ASLEEP, false, tookConnection, endedNs);
  }
}
