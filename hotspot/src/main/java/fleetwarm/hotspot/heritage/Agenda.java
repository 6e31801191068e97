package fleetwarm.hotspot.heritage;

import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.vm.Exclusions;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Division;
import java.util.BitSet;
import java.util.Random;

/** Asks C2 for the last release's hot methods, the hottest first, as each becomes ready. */
final class Agenda {
  /** C2 reorders its queue, so that is kept short. */
  private static final int BACKLOG = 8;

  /** The last part in so many may be of classes that this release never loads. */
  private static final int STRAGGLERS = 10;

  /** Seeders each go through so many in an order of their own, so as to compile different ones. */
  private static final int BAND = 64;

  private static final long QUIET_NS = 10_000_000_000L;
  private static final long BUSY_CPU_NS = 2_000_000_000L;

  private final ProfileMatcher matcher;
  private final Division division;
  private final int salt = new Random().nextInt(BAND);
  private final int hot;
  private final BitSet ripe = new BitSet();
  private final BitSet due = new BitSet();
  private final BitSet deferred = new BitSet();
  private final LongMap<Boolean> asked = new LongMap<>();
  private int ripeAtQuiet = -1;
  private long quietSinceNs = System.nanoTime();
  private long cpuAtQuietNs;

  Agenda(ProfileMatcher matcher, Division division) {
    this.matcher = matcher;
    this.division = division;
    hot = matcher.heritage.hot;
  }

  /** Finds the methods that are ready with all that they inlined, or have waited long enough. */
  void look(Vm vm, boolean isOver) {
    for (int i = ripe.nextClearBit(0); i < hot; i = ripe.nextClearBit(i + 1)) {
      if (matcher.isReady(i)) {
        int[] inlined = matcher.heritage.inlined(i);
        boolean isRipe = areReady(inlined, isOver);
        if (!isRipe && matcher.isOverdue(i, vm)) {
          matcher.hurry(inlined, vm);
          isRipe = true;
        }
        ripe.set(i, isRipe);
        due.set(i ^ salt, isRipe);
      }
    }
  }

  /** What another seeder has published comes last, as only this one needs it. */
  void feed(Vm vm) {
    while (hasMore() && Steering.backlog() < BACKLOG) {
      boolean isFirstPass = !due.isEmpty();
      BitSet from = isFirstPass ? due : deferred;
      int place = from.nextSetBit(0);
      VmMethod method = matcher.method(place ^ salt, vm);
      from.clear(place);
      if (method == null || method.codeSize() == 0 || Exclusions.has(method)) {
        continue;
      }
      if (isFirstPass
          && (method.hasFlags(Unpublished.METHOD_QUEUED) // For C1, so the VM would not listen.
              || !division.isWanted(Routine.of(method).toString(), /* anyCodeWillDo= */ false))) {
        deferred.set(place);
      } else if (method.hasFlags(Unpublished.METHOD_QUEUED) && !Steering.isStopped()) {
        deferred.set(place);
        return;
      } else {
        ask(method, matcher.heritage.inlined(place ^ salt), vm);
      }
    }
  }

  private void ask(VmMethod method, int[] inlined, Vm vm) {
    for (int number : inlined) {
      VmMethod callee = matcher.method(number, vm);
      if (callee != null) {
        Precedents.add(method, callee);
      }
    }
    asked.put(method.address, true);
    Steering.compile(method);
  }

  private boolean areReady(int[] methods, boolean isOver) {
    for (int method : methods) {
      if (isOver ? matcher.isLearning(method) : !matcher.isReady(method)) {
        return false;
      }
    }
    return true;
  }

  boolean hasAsked(VmMethod method) {
    return asked.get(method.address) != null;
  }

  /** Whether code for it would be made from the thin profile of a new or changed method. */
  boolean isTooEarlyFor(VmMethod method) {
    Integer number = matcher.numberOf(method);
    if (number == null) {
      return !Marks.has(method, Marks.COLD) && matcher.isLearningBusyCode();
    }
    return number < hot ? !ripe.get(number) : matcher.isLearning(number);
  }

  int requests() {
    return asked.size();
  }

  boolean hasMore() {
    return !due.isEmpty() || !deferred.isEmpty();
  }

  /**
   * Whether it has asked for all but a few; or for most, and the service has long been busy without
   * the others. Call it often.
   */
  boolean isThrough(long nowNs, long cpuNs) {
    int count = ripe.cardinality();
    boolean isStuck = nowNs - quietSinceNs >= QUIET_NS && cpuNs - cpuAtQuietNs >= BUSY_CPU_NS;
    if (hasMore()
        || count > ripeAtQuiet
        || Steering.backlog() > 0
        || nowNs - quietSinceNs >= QUIET_NS) {
      ripeAtQuiet = count;
      quietSinceNs = nowNs;
      cpuAtQuietNs = cpuNs;
    }
    return !hasMore() && hot > 0 && count >= hot - hot / (isStuck ? 2 : STRAGGLERS);
  }
}
