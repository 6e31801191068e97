package fleetwarm.hotspot.receiver;

import fleetwarm.hotspot.heat.HeatMap;
import fleetwarm.hotspot.install.Installation;
import fleetwarm.hotspot.install.MethodLookout;
import fleetwarm.hotspot.memory.HeapSizing;
import fleetwarm.hotspot.memory.Leftovers;
import fleetwarm.hotspot.memory.MemoryBudget;
import fleetwarm.hotspot.memory.NativeMemory;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.sharing.Sharing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Keeps a receiver within its {@link MemoryBudget}. Short of room, a method that took none of the
 * seeder's time gets its code only when plain {@code java} would compile it too, so that the one
 * takes the other's place.
 */
final class Thrift {
  /** It asks the budget again after so much more code, or after one such part of what is left. */
  private static final long STEP_BYTES = 1 << 20;

  private static final int STEPS = 16;

  /** What is in memory of a pack that has a disk. */
  private static final long FEW_BYTES = 16 << 20;

  private static final int INSTALLS_PER_DROP = 1_000;

  /** Each time, the claims that most entries share are checked again. */
  private static final int INSTALLS_PER_SHED = 4_000;

  private static final long LEAST_PAUSE_NS = 200_000_000;

  /** Read before the {@link Brake} raises it. */
  private final int callsForC1 =
      Math.clamp(VmFlags.get("Tier3InvocationThreshold"), 1, Short.MAX_VALUE);

  private record Deferred(int number, long method) {}

  private final MemoryBudget budget;
  private final NativeMemory memory;
  private final BitSet deferred = new BitSet();
  private final List<Deferred> latest = new ArrayList<>();
  private final Leftovers leftovers = new Leftovers();
  private long askAtBytes = STEP_BYTES;
  private boolean isShort;
  private boolean isTight;
  private long installsAtShed;
  private long installsAtDrop;
  private long lastHeapBytes = Runtime.getRuntime().totalMemory();
  private long dueNs = System.nanoTime();

  Thrift(MemoryBudget budget, NativeMemory memory) {
    this.budget = budget;
    this.memory = memory;
    HeapSizing.letGo(); // So that its class has started before the heap can be full.
  }

  /** For a method that is due. Tells whether it must wait until it is hot, or go without. */
  boolean defers(int number, long method, Sharing<?> sharing, HeatMap heat) {
    // To fetch each one's entry would flood the nodes, and keep the brake on while they trickle in.
    boolean goesWithout = memory.isCramped() && heat.size() > 0 && !sharing.holdsEntries(number);
    if (!goesWithout && (!isShort || deferred.get(number))) {
      return false;
    }
    Routine routine = Routine.parse(sharing.routine(number));
    if (routine == null || !heat.isCold(routine.name().id())) {
      return false;
    }
    deferred.set(number);
    if (!goesWithout) {
      latest.add(new Deferred(number, method));
    }
    return true;
  }

  /** Has those methods come due once more. */
  void awaitDeferred(MethodLookout lookout) {
    while (!latest.isEmpty()) {
      Deferred next = latest.removeLast();
      lookout.awaitCalls(next.method, next.number, callsForC1);
    }
  }

  /** Tells whether the receiver should drop its names, which it can make again. */
  boolean work(Totals totals, Sharing<?> sharing, long nowNs) {
    if (!isShort && totals.codeBytes >= askAtBytes) {
      long left =
          budget.allowance(MemoryBudget.Use.EARLY_CODE, totals.codeBytes) - totals.codeBytes;
      askAtBytes = totals.codeBytes + Math.max(STEP_BYTES, left / STEPS);
      isShort = isTight || left < STEP_BYTES;
    }
    long heapBytes = Runtime.getRuntime().totalMemory();
    if (nowNs - dueNs >= 0 || heapBytes != lastHeapBytes) {
      // A heap that has just grown is not resident yet.
      long room = budget.room() - Math.max(0, heapBytes - lastHeapBytes);
      lastHeapBytes = heapBytes;
      dueNs = nowNs + Math.max(LEAST_PAUSE_NS, MemoryBudget.pauseNs(room));
      HeapSizing.fitInto(room);
      isTight = MemoryBudget.isTight(room);
      if (isTight) {
        giveBack(sharing, nowNs);
      }
    }
    if (memory.isFull()) {
      sharing.shrinkTo(memory.bytesWithoutDisk());
    }
    long installs = totals.of(Installation.Outcome.INSTALLED);
    if (installs - installsAtDrop >= INSTALLS_PER_DROP && memory.residentBytes() > FEW_BYTES) {
      installsAtDrop = installs;
      sharing.dropInstalled();
    }
    boolean sheds = isTight && installs - installsAtShed >= INSTALLS_PER_SHED;
    installsAtShed = sheds ? installs : installsAtShed;
    return sheds;
  }

  private void giveBack(Sharing<?> sharing, long nowNs) {
    if (memory.residentBytes() > FEW_BYTES) {
      sharing.shrink();
    }
    if (leftovers.havePiledUp(nowNs)) {
      leftovers.giveBackIfQuick();
    }
  }

  /** When it should look again. Once all is given back, it needs no wake of its own. */
  long dueNs() {
    return dueNs;
  }

  int deferredCount() {
    return deferred.cardinality();
  }
}
