package fleetwarm.hotspot.heritage;

import fleetwarm.client.ProfileStore;
import fleetwarm.hotspot.capture.Capturer;
import fleetwarm.hotspot.machine.CpuTime;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.vm.Marking;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets a seeder start from the profiles that its service's last one has left. It works while C2 is
 * held, and takes that wait's place: C2 compiles only what it asks for. If nothing is inherited, or
 * little of it fits, the wait ends as in a first release.
 */
public final class Heir {
  /** A hot method of the last release that C2 can compile now. The lowest rank is the hottest. */
  public record Ripe(long method, int rank) {}

  private static final long LEAST_PAUSE_NS = 100_000_000;

  /** A look takes one part in so many of a core: while C2 lacks work, and at other times. */
  private static final int WHILE_NEEDED = 15;

  private static final int OTHERWISE = 100;

  /** A look that takes long has grafted much, and the hottest methods may be ripe by the next. */
  private static final long LONGEST_NEED_NS = 1_000_000_000;

  /** For so long after the wait it looks for methods that run only now and then. */
  private static final long LINGER_NS = 600_000_000_000L;

  private final ProfileStore profileStore;
  private final List<Ripe> ripe = new ArrayList<>();
  private final Ripening ripening = new Ripening();
  private Heritage.Age age = new Heritage.Age(nowS(), 0);
  private @Nullable ProfileMatcher matcher;
  public final Respite respite = new Respite();
  private boolean hasHooks;
  private boolean hasWaited;
  private boolean wasOver;
  private long nextLookNs = System.nanoTime();
  private long endNs;
  private long addedWork;
  private volatile int inherited;
  private volatile int changed;
  private volatile int ripened;

  public Heir(ProfileStore profileStore) {
    this.profileStore = profileStore;
  }

  /**
   * Call it often.
   *
   * @param waits whether the seeder's own profiles are still to settle
   */
  public void advance(Vm vm, Capturer capturer, boolean waits) {
    if (waits && !hasWaited) {
      hasWaited = true;
      profileStore.ask();
    }
    try {
      ProfileStore.Profiles profiles = profileStore.take();
      if (profiles != null && waits) {
        accept(profiles);
        Foresight.inlineAllocations(vm);
      }
      if (matcher != null) {
        work(matcher, vm, capturer, wasOver || !waits);
      }
    } catch (Redefined e) {
      throw e;
    } catch (RuntimeException unusable) {
      // They are damaged, or this JVM is built otherwise. The seeder does without.
      matcher = null;
    }
    if (matcher == null || wasOver) {
      respite.grant(false);
    }
  }

  /** Takes one of the methods that have become ripe, or gives null. */
  public @Nullable Ripe nextRipe() {
    return ripe.isEmpty() ? null : ripe.removeLast();
  }

  /** Takes an estimate in place of the size of a method's code in an earlier release. */
  public void expectSize(VmMethod method, int bytes) {
    hook();
    VmProfile profile = VmProfile.of(method);
    if (profile != null) {
      Marks.set(profile, Marks.CODE_BYTES, bytes);
      Marks.set(profile, Marks.COLD, Marks.COLD);
    }
  }

  /**
   * Has a sweep's compile of a method inline little, which takes a third of the time. It is for one
   * that the service has stopped calling, and that is needed only during a start.
   */
  public void expectDisused(VmMethod method) {
    if (hasHooks && Marks.has(method, Marks.COLD)) {
      markFrugal(method, Marks.FRUGAL);
    }
  }

  /** Whether its code inlines all that it should, where another cohort's heir may have saved. */
  public boolean sparesNothingOn(VmMethod method) {
    return hasHooks && !Marks.has(method, Marks.FRUGAL);
  }

  /** Hears of each entry. If its method is compiled again, then because it is hot. */
  public void hear(VmMethod method) {
    if (hasHooks) {
      markFrugal(method, 0);
    }
  }

  /** Hears of each compile of C2's that is to stay. */
  public void hear(Compilation compilation) {
    for (int i = 0; matcher != null && i < compilation.parsed().size(); i++) {
      matcher.learnsNoMore(compilation.parsed().get(i).method());
    }
  }

  /** Whether the service is large enough for its profiles to be worth leaving. */
  public boolean hasWaited() {
    return hasWaited;
  }

  public boolean hasHeritage() {
    return matcher != null;
  }

  /** Whether this process has run most of the methods that were hot in the last release. */
  public boolean hasRunMostHotMethods() {
    return matcher != null && 2 * matcher.ripeMethods() > matcher.heritage.hot;
  }

  /** See {@link Ripening#isThrough}. */
  public boolean isThrough(boolean hasAskedForAll, long nowNs, long cpuNs) {
    return matcher != null
        && !wasOver
        && ripening.isThrough(
            matcher.ripeMethods(), matcher.heritage.hot, hasAskedForAll, nowNs, cpuNs);
  }

  /** See {@link ProfileMatcher#isTooEarlyFor}. */
  public boolean isTooEarlyFor(VmMethod method) {
    return matcher != null && matcher.isTooEarlyFor(method);
  }

  /** See {@link ProfileMatcher#addedWork}. */
  public long addedWork() {
    return addedWork;
  }

  /** Any thread may call this. */
  public void addStatistics(Map<String, Number> statistics) {
    statistics.put("profiles_inherited", inherited);
    statistics.put("profiles_outdated", changed);
    statistics.put("compiled_ahead", ripened);
  }

  /** That of the counts which this seeder has. */
  Heritage.Age age() {
    return age;
  }

  private void accept(ProfileStore.Profiles profiles) {
    Heritage heritage = new Heritage(profiles.chunk().bytes());
    hook();
    boolean takesCounts = !profiles.isOfOtherTraffic() && !heritage.age.isOver(nowS());
    matcher = new ProfileMatcher(heritage, takesCounts);
    if (takesCounts) {
      respite.grant(true);
      age = new Heritage.Age(heritage.age.countedAtS(), heritage.age.releases() + 1);
    }
  }

  private void hook() {
    if (!hasHooks) {
      Foresight.install();
      hasHooks = true;
    }
  }

  private void work(ProfileMatcher matcher, Vm vm, Capturer capturer, boolean isOver) {
    long nowNs = System.nanoTime();
    // A look would keep the classes that it finds loaded through that collection.
    if (isOver != wasOver || (nowNs - nextLookNs >= 0 && !Marking.isUnderWay())) {
      long cpuNs = CpuTime.ofThreadNs();
      matcher.look(vm, capturer, isOver);
      for (int i = matcher.nextRipe(0, vm, isOver); i >= 0; i = matcher.nextRipe(i, vm, isOver)) {
        if (matcher.idOf(i) != 0) {
          ripe.add(new Ripe(matcher.idOf(i), i));
        }
      }
      boolean isNeeded = !isOver && (matcher.inherited > inherited || !ripe.isEmpty());
      long tookNs = CpuTime.ofThreadNs() - cpuNs;
      long pauseNs =
          isNeeded ? Math.min(WHILE_NEEDED * tookNs, LONGEST_NEED_NS) : OTHERWISE * tookNs;
      nextLookNs = nowNs + Math.max(LEAST_PAUSE_NS, pauseNs);
      endNs = wasOver ? endNs : nowNs + LINGER_NS;
      wasOver = isOver;
      ripened += ripe.size();
      inherited = matcher.inherited;
      changed = matcher.changed;
      addedWork = matcher.addedWork;
    }
    if (wasOver && nowNs - endNs >= 0) {
      this.matcher = null;
    }
  }

  private static void markFrugal(VmMethod method, int mark) {
    VmProfile profile = VmProfile.of(method);
    if (profile != null) {
      Marks.set(profile, Marks.FRUGAL, mark);
    }
  }

  private static long nowS() {
    return System.currentTimeMillis() / 1000;
  }
}
