package fleetwarm.hotspot.seeder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.hotspot.machine.CpuTime;
import fleetwarm.hotspot.wire.Linux;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Looks for JVMs that descend from this one. {@code ProcessHandle} would start a JDK's pool. */
final class ChildJvms {
  private static final int STAT_BYTES = 512;
  private static final int MOST_GENERATIONS = 32;
  private static final int USER_TICKS = 11;
  private static final int START_TICK = 19;
  private static final long TICK_NS = 10_000_000;

  /**
   * A look reads a file for each younger process of the host, and may take a twentieth of a core.
   */
  private static final int PAUSE_PER_LOOK = 20;

  private record Facts(boolean isJvm, String parent, String group, long cpuNs, long startTick) {}

  private Map<String, Facts> lastSeen = new HashMap<>();
  private long seenNs = -1;
  private long nextLookNs = System.nanoTime();
  private boolean countsOtherGroups;

  /** Our own children lead process groups, where that of --while may leave a load generator. */
  ChildJvms(boolean countsOtherGroups) {
    this.countsOtherGroups = countsOtherGroups;
  }

  /** Call it before a child of our own may start. */
  void ignoreOtherGroups() {
    countsOtherGroups = false;
  }

  /** Call it often: the kernel keeps the time of a child that has ended, but not its name. */
  void watch(long nowNs) {
    if (nowNs - nextLookNs >= 0 && Linux.hasChild(countsOtherGroups)) {
      long beforeNs = CpuTime.ofThreadNs();
      look();
      nextLookNs = nowNs + PAUSE_PER_LOOK * (CpuTime.ofThreadNs() - beforeNs);
    }
  }

  /** The CPU time that all were seen to use, ended or not; or -1 if none was seen. */
  long allCpuNs() {
    look();
    return seenNs;
  }

  /** The CPU time of the busiest that still runs, or -1 if there is none. */
  long runningCpuNs() {
    return look();
  }

  private long look() {
    String self = Long.toString(Linux.pid());
    Facts own = factsOf(self);
    Map<String, Facts> seen = new HashMap<>();
    long most = -1;
    String[] processes = new File("/proc").list();
    if (own == null || processes == null) {
      return -1;
    }
    for (String process : processes) {
      Facts before = lastSeen.get(process);
      Facts facts = before != null && before.startTick < own.startTick ? before : factsOf(process);
      if (facts != null && facts.startTick < own.startTick) {
        seen.put(process, facts);
      } else if (facts != null && facts.isJvm && descendsFrom(self, facts)) {
        long cpuNs = countsOtherGroups || facts.group.equals(own.group) ? facts.cpuNs : 0;
        seenNs = Math.max(0, seenNs) + Math.max(0, cpuNs - (before == null ? 0 : before.cpuNs));
        most = Math.max(most, cpuNs);
        seen.put(process, facts);
      }
    }
    lastSeen = seen;
    return most;
  }

  private static boolean descendsFrom(String ancestor, @Nullable Facts facts) {
    for (int i = 0; facts != null && i < MOST_GENERATIONS; i++, facts = factsOf(facts.parent)) {
      if (facts.parent.equals(ancestor)) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable Facts factsOf(String process) {
    if (!Character.isDigit(process.charAt(0))) {
      return null;
    }
    try (InputStream in = new FileInputStream("/proc/" + process + "/stat")) {
      String line = new String(in.readNBytes(STAT_BYTES), ISO_8859_1);
      // After its name, which may have any letters, come its state, its parent and its group.
      String[] fields = line.substring(line.lastIndexOf(')') + 1).trim().split(" ", -1);
      if (fields.length <= START_TICK) {
        return null;
      }
      long ticks = Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[USER_TICKS + 1]);
      return new Facts(
          line.contains(" (java) ") && !fields[0].equals("Z"),
          fields[1],
          fields[2],
          ticks * TICK_NS,
          Long.parseLong(fields[START_TICK]));
    } catch (IOException hasEnded) {
      return null;
    }
  }
}
