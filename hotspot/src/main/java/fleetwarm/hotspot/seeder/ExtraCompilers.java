package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.CpuTime;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.memory.MemoryBudget;
import fleetwarm.hotspot.record.LargeCompiles;
import fleetwarm.hotspot.vm.Roots;
import fleetwarm.hotspot.vm.VmFlags;

/**
 * Raises the VM's limit on C2's threads while a seeder has much to compile. The kernel divides the
 * cores by threads, so one of C2's gets little beside a busy service's. The VM itself starts them
 * when C2 has a backlog, and ends them after an idle second. See journal/a-seeders-time.md.
 */
final class ExtraCompilers implements AutoCloseable {
  private static final long LIMIT = Libjvm.symbol(Unexported.COMPILE_BROKER_C2_COUNT);

  /** The one thread that reads their records could not keep up with more. */
  private static final int MOST = 4;

  /** A service loses least if its slow code waits for C2, and every start waits too. */
  private static final int LEAST = 3;

  /** C2 is to have this share of the threads that want a core. */
  private static final double SHARE = 0.4;

  private static final long LEAST_ROOM_BYTES = 256 << 20;

  /** It judges again each time that this thread has run for so long. */
  private static final long JUDGE_NS = 200_000_000;

  private final int cores = Runtime.getRuntime().availableProcessors();
  private final int usual = Raw.i4(LIMIT);
  private final boolean mayAdd = usual > 0 && usual < MOST && !VmFlags.isGiven("CICompilerCount");
  private final MemoryBudget budget;
  private int seats = usual;
  private long ranNs;
  private long waitedNs;

  ExtraCompilers(MemoryBudget budget) {
    this.budget = budget;
  }

  /**
   * How many threads C2 should have, if one of the process's has run and waited for a core so long.
   */
  static int threadsFor(int cores, long ranNs, long waitedNs) {
    double busyThreads = (double) cores * (ranNs + waitedNs) / ranNs;
    return Math.clamp((long) (SHARE * busyThreads), LEAST, MOST);
  }

  /** Call it often, on the thread that reads the records. */
  void follow(boolean hasMuchToCompile) {
    if (!hasMuchToCompile) {
      close();
      return;
    }
    long runsNs = CpuTime.ofThreadNs();
    if (mayAdd && (ranNs == 0 || runsNs - ranNs >= JUDGE_NS)) {
      long waitsNs = CpuTime.waitedByThreadNs();
      int threads = threadsFor(cores, runsNs - ranNs, waitsNs - waitedNs);
      allow(budget.room() < LEAST_ROOM_BYTES ? usual : Math.max(usual, threads));
      ranNs = runsNs;
      waitedNs = waitsNs;
    }
  }

  /** A thread that has begun goes on for as long as it finds work. */
  private void allow(int threads) {
    for (; seats < threads; seats++) {
      LargeCompiles.takeTurns();
      append(Libjvm.symbol(Unexported.COMPILE_BROKER_COMPILER2_LOGS), 0);
      append(Libjvm.symbol(Unexported.COMPILE_BROKER_COMPILER2_OBJECTS), newThreadObject());
    }
    Raw.UNSAFE.putIntVolatile(null, LIMIT, threads);
  }

  /** It is in the VM's group, above ours, or our hooks would take it for one of our threads. */
  private long newThreadObject() {
    ThreadGroup group = Thread.currentThread().getThreadGroup().getParent();
    return Roots.handleOf(new Thread(group, "C2 CompilerThread" + seats));
  }

  /** The VM has a table with a word for each thread, and may still be reading the old one. */
  private void append(long table, long word) {
    long bytes = (long) Long.BYTES * seats;
    long longer = Raw.allocate(bytes + Long.BYTES);
    Raw.UNSAFE.copyMemory(Raw.word(table), longer, bytes);
    Raw.UNSAFE.putLong(longer + bytes, word);
    Raw.UNSAFE.putLongVolatile(null, table, longer);
  }

  @Override
  public void close() {
    allow(usual);
  }
}
