package fleetwarm.hotspot.election;

import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.wire.Proc;

/**
 * The CPU time of the service's threads, from the first look on. It is that of the process less the
 * JVM's threads and ours, so threads that have ended count too.
 */
final class ServiceTime {
  /** A look reads a file for each thread, so an idle process gets few. */
  private static final long LEAST_STEP_NS = 200_000_000;

  private static final long TICK_NS = 10_000_000;
  private static final int USER_TICKS = 11;

  /** How the names of the others begin. */
  private static final String[] OTHERS = {
    "fleetwarm-",
    "C1 Compiler",
    "C2 Compiler",
    "VM ",
    "GC Thread",
    "G1 ",
    "ZWorker",
    "ZDriver",
    "ZDirector",
    "XWorker",
    "XDriver",
    "XDirector",
    "RuntimeWorker",
    "Service Thread"
  };

  private LongMap<Long> othersNs = new LongMap<>();
  private long processNs;
  private long serviceNs;

  /** Takes the time that the whole process has used. */
  long at(long cpuNs) {
    if (cpuNs - processNs < LEAST_STEP_NS) {
      return serviceNs;
    }
    long stepNs = cpuNs - processNs;
    LongMap<Long> next = new LongMap<>();
    for (int thread : Proc.threads()) {
      String stat = Proc.ofThread(thread, "stat");
      if (isOfAnother(stat)) {
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        long usedNs =
            TICK_NS * (Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[USER_TICKS + 1]));
        Long beforeNs = othersNs.get(thread);
        stepNs -= beforeNs == null ? usedNs : usedNs - beforeNs;
        next.put(thread, usedNs);
      }
    }
    serviceNs += processNs == 0 ? 0 : stepNs;
    processNs = cpuNs;
    othersNs = next;
    return serviceNs;
  }

  private static boolean isOfAnother(String stat) {
    for (String name : OTHERS) {
      if (stat.startsWith(name, stat.indexOf('(') + 1)) {
        return true;
      }
    }
    return false;
  }
}
