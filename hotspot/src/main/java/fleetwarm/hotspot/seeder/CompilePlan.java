package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.heritage.ProfileWriter;
import fleetwarm.hotspot.seeder.Jit.Method;
import fleetwarm.hotspot.seeder.Settling.Phase;
import fleetwarm.hotspot.vm.LongMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a seeder has compiled when: first the hottest methods, then what the JVM asks for by
 * itself, and last the lukewarm. So no method is kept from being inlined by the size of code that
 * it got only for an instance's start.
 *
 * <p>Events only change its state. It acts in {@link #advance}, which is handed the time and a
 * {@link Jit}, and which may be cut short and called again. See journal/one-plan.md.
 */
final class CompilePlan {
  /** The seeder's one state. */
  enum Stage {
    /** C2 is free, but the program may yet turn out to be large. */
    OPENING,
    /** C2 is held, and gets only the hot methods of the last release. */
    PROFILING,
    /** Hot methods lack code because C2 was held. */
    CATCHING_UP,
    /** A sweep has begun, and waits until C2 has had all that is hot. */
    HOT,
    /** C2 gets the methods that an instance would interpret and then give to C1. */
    LUKEWARM,
    /** Until the next sweep, C2 gets only what the JVM asks for. */
    DONE;

    /** Whether that is because C2 was made to wait. */
    boolean lacksHotCode() {
      return this == PROFILING || this == CATCHING_UP;
    }

    boolean hasHadAllHot() {
      return this == LUKEWARM || this == DONE;
    }
  }

  /** A seeder sweeps again each time that its age has doubled, from this on. */
  static final long FIRST_SWEEP_NS = 120_000_000_000L;

  /** Each try hides all that it meets, but the next may get further and meet more. */
  static final int MOST_TRIES = 6;

  /** A compile that was past its parsing when the hooks went in ends unheard, within so long. */
  private static final long UNTRACED_NS = 2_000_000_000L;

  private static final long QUIET_NS = 200_000_000L;
  private static final long EARLY_NS = 1_000_000_000;
  private static final long COUNT_NS = 500_000_000;

  /** With fewer lukewarm methods of its own, most calls of the JDK's are the agent's. */
  private static final int MANY_METHODS = 200;

  /** Few at a time, so that a method which turns hot need not wait behind them all. */
  private static final int BATCH = 32;

  /** An heir's compiles are shorter. */
  private static final int HEIRS_BATCH = 160;

  /** A profile may never fill. After so many returns to it, its method is the next sweep's. */
  private static final int MOST_RETURNS = 20;

  /** The VM ignores a request for a method that has just been queued for C1. */
  private static final int MOST_REQUESTS = 2;

  private static final long NEVER = -1;

  /** What the plan remembers of a method. */
  private static final class Notes {
    final long id;
    long version;
    int firstCompileId;
    int tries;
    int requests;
    long heatWhenEarly;
    boolean isInherited;
    boolean isPassedOver;

    Notes(long id) {
      this.id = id;
    }
  }

  /** Code of a level that is to take the place of C2's, if that has at most this number. */
  private static final class Replacement {
    final long id;
    final int upTo;
    final int level;

    /** When the VM was last asked: the count of redefinitions, and the number of the old code. */
    long redefinitions = NEVER;

    int oldCode;

    Replacement(long id, int upTo, int level) {
      this.id = id;
      this.upTo = upTo;
      this.level = level;
    }
  }

  private final long hotHeat;
  private final List<Replacement> replacements = new ArrayList<>();

  /** The warmest comes last. */
  private final List<Long> lukewarm = new ArrayList<>();

  /** Those of them whose profiles are still too thin, in the order of their turns. */
  private final List<Long> early = new ArrayList<>();

  private List<Notes> allNotes = new ArrayList<>();
  private LongMap<Notes> notesById = new LongMap<>();
  private HottestFirst hottest = new HottestFirst();
  private Disuse disuse = new Disuse();

  /** One that a redefinition has cut short. */
  private @Nullable Forecast forecast;

  private Stage stage = Stage.OPENING;
  private boolean hurries;
  private boolean leavesOutLukewarm;
  private boolean hasInherited;
  private boolean hasInheritedEnough;
  private boolean hasHeard;
  private boolean looksAgain;
  private int returns;
  private int passedOver;
  private int untraced;
  private int looksForUntraced;
  private long startNs;
  private long busyNs;
  private long nextSweepNs;
  private long nextCountNs;
  private long earlyNs;

  /**
   * Follow it with {@link #startOver}.
   *
   * @param hotHeat that at which the JVM would ask C2 by itself
   */
  CompilePlan(long hotHeat) {
    this.hotHeat = hotHeat;
  }

  Stage stage() {
    return stage;
  }

  /** Whether the JVM should keep its own requests from C2, so that the hottest come first. */
  boolean reservesC2() {
    return stage == Stage.PROFILING || !hottest.isEmpty();
  }

  /** Whether an heir has seen the service call its lukewarm methods as only traffic does. */
  boolean hasSeenTraffic() {
    return disuse.hasSeenEnough();
  }

  /** From the first of the hottest methods to the end of the sweep. */
  boolean hasMuchToCompile() {
    return stage == Stage.PROFILING ? hasInherited : stage != Stage.OPENING && stage != Stage.DONE;
  }

  /** How many of the service's lukewarm methods it has left to other seeders. */
  int passedOver() {
    return passedOver;
  }

  boolean hasHottest() {
    return !hottest.isEmpty();
  }

  /**
   * An entry's place in a pack. That is the order in which a young JVM needs code, which is that in
   * which C1 compiled it here. See journal/pack-order.md.
   */
  int placeOf(long id, int compileId) {
    Notes notes = notesById.get(id);
    return notes != null && notes.firstCompileId > 0 ? notes.firstCompileId : compileId;
  }

  /** Has all of C2's code up to this compile made again, and goes on with a sweep that is on. */
  void startOver(int lastCompileId, long nowNs) {
    untraced = lastCompileId;
    looksForUntraced = 0;
    startNs = nowNs;
    busyNs = nowNs;
    nextCountNs = nowNs;
    nextSweepNs = nowNs + FIRST_SWEEP_NS;
    forgetRequests();
    stage = stage == Stage.LUKEWARM ? Stage.HOT : stage;
  }

  /** Begins a sweep for which somebody waits, and which takes all the time that it can get. */
  void hurry() {
    hurries = true;
    stage = stage.lacksHotCode() ? stage : Stage.HOT;
  }

  /** For good, as their code would take memory that the service may need. */
  void leaveOutLukewarm() {
    leavesOutLukewarm = true;
    lukewarm.clear();
    early.clear();
  }

  /** Hears that a hot method of the last release is ready for C2. */
  void inherit(long id, int rank) {
    hasInherited = true;
    notesOf(id).isInherited = true;
    hottest.inherit(id, rank);
  }

  /**
   * Hears that the wait ends because the last release's hot methods have proved to be this one's.
   */
  void inheritedEnough() {
    hasInheritedEnough = true;
  }

  /** Hears of each compile of C2's, and tells whether it is one to judge for an entry. */
  boolean compiled(long id, int compileId, boolean isForLoop) {
    hasHeard = true;
    if (stage == Stage.PROFILING && !isForLoop && !notesOf(id).isInherited && mayTry(id, 1)) {
      // It was in C2's queue when the wait began, or it has nothing to profile and comes back.
      profileAgain(id);
      return false;
    } else if (compileId <= untraced) {
      tryAgain(id, compileId);
      return false;
    }
    return true;
  }

  /** Has C2 replace that code, unless the method has had all its tries. Tells whether it will. */
  boolean tryAgain(long id, int compileId) {
    boolean mayTry = mayTry(id, MOST_TRIES);
    if (mayTry) {
      replace(id, compileId);
    }
    return mayTry;
  }

  /** Has C2 replace that code, at no cost of a try. */
  void replace(long id, int compileId) {
    hasHeard = true;
    replacements.add(new Replacement(id, compileId, Jit.OPTIMIZED));
  }

  /** Puts code that profiles in the place of C2's. Its frames are as large as in a young JVM. */
  void profileAgain(long id) {
    replacements.add(new Replacement(id, Integer.MAX_VALUE, Jit.PROFILING));
  }

  void forgetUnloaded(Jit jit) {
    List<Notes> kept = new ArrayList<>();
    LongMap<Notes> byId = new LongMap<>();
    for (Notes notes : allNotes) {
      if (jit.method(notes.id) != null) {
        kept.add(notes);
        byId.put(notes.id, notes);
      }
    }
    allNotes = kept;
    notesById = byId;
  }

  /** Makes the requests that are due. Call it after each event, and often besides. */
  void advance(Jit jit, Phase phase, long nowNs) {
    if (phase == Phase.PROFILING && stage != Stage.PROFILING) {
      beginWait(jit);
    } else if (phase != Phase.PROFILING && stage == Stage.PROFILING) {
      endWait(jit);
    } else if (phase == Phase.SETTLED && stage == Stage.OPENING) {
      stage = Stage.DONE;
    }
    busyNs = hasHeard ? nowNs : busyNs;
    hasHeard = false;
    if (stage != Stage.PROFILING
        && (looksForUntraced == 0 || (looksForUntraced == 1 && nowNs - startNs > UNTRACED_NS))) {
      replaceUntraced(jit.methods(Long.MAX_VALUE));
      looksForUntraced++;
    }
    askForReplacements(jit);
    hottest.feed(jit, hurries);
    if (stage == Stage.DONE && nowNs - nextSweepNs >= 0) {
      stage = Stage.HOT;
    } else if (stage != Stage.OPENING
        && stage != Stage.DONE
        && !reservesC2()
        && jit.backlog() == 0) {
      sweep(jit, nowNs);
    }
  }

  private void beginWait(Jit jit) {
    for (Method method : noteFirstCode(jit.methods(Long.MAX_VALUE))) {
      if (method.level() == Jit.OPTIMIZED) {
        profileAgain(method.id());
      }
    }
    forgetRequests();
    hottest = new HottestFirst();
    hasInherited = false;
    hasInheritedEnough = false;
    stage = Stage.PROFILING;
  }

  /** A seeder that has inherited no order takes one from its own profiles. */
  private void endWait(Jit jit) {
    if (forecast == null) {
      forecast = new Forecast(warmestFirst(noteFirstCode(jit.methods(ProfileWriter.LUKEWARM)), 0));
    }
    if (!hasInherited) {
      forecast.make(jit);
      hottest.order(forecast);
    }
    forecast = null;
    forgetRequests();
    hasHeard = true;
    stage = Stage.CATCHING_UP;
  }

  private void sweep(Jit jit, long nowNs) {
    if (stage == Stage.LUKEWARM && !lukewarm.isEmpty()) {
      countCalls(jit, nowNs);
      askForLukewarm(jit, nowNs);
      busyNs = nowNs;
    } else if (stage == Stage.LUKEWARM && !early.isEmpty()) {
      if (hurries || nowNs - earlyNs >= EARLY_NS) {
        if (hurries || ++returns <= MOST_RETURNS) {
          // A reversed view would load classes of the JDK's on our thread.
          while (!early.isEmpty()) {
            lukewarm.add(early.removeLast());
          }
        }
        early.clear();
      }
    } else if (awaitsQuiet(nowNs) || !(hurries || jit.mayList())) {
      return;
    } else if (hurries && askForHot(jit)) {
      busyNs = nowNs;
    } else if ((stage != Stage.LUKEWARM || looksAgain) && !leavesOutLukewarm && findLukewarm(jit)) {
      // The first list is made before new or rare methods have had their calls.
      looksAgain = stage != Stage.LUKEWARM;
      stage = Stage.LUKEWARM;
    } else {
      stage = Stage.DONE;
      hurries = false;
      returns = 0;
      nextSweepNs = startNs + Math.max(FIRST_SWEEP_NS, 2 * (nowNs - startNs));
    }
  }

  /** Hot callers go before the lukewarm, unless an earlier release has told what they inline. */
  private boolean awaitsQuiet(long nowNs) {
    return nowNs - busyNs < QUIET_NS
        && (hurries || stage != Stage.CATCHING_UP || !hasInheritedEnough);
  }

  /** Asks for each hot method without C2's code, and tells whether any code is still to come. */
  private boolean askForHot(Jit jit) {
    List<Method> methods = jit.methods(Math.min(hotHeat, ProfileWriter.LUKEWARM));
    replaceUntraced(methods);
    boolean isToCome = false;
    for (Method method : methods) {
      boolean isHot = method.heat() >= hotHeat;
      if (method.isQueued()) {
        isToCome |= isHot || notesOf(method).requests > 0 || !method.lacksCode();
      } else if (isHot
          && method.lacksCode()
          && !jit.isPublished(method.id(), /* anyCodeWillDo= */ false)) {
        isToCome |= ask(method, jit);
      }
    }
    return isToCome || !replacements.isEmpty() || jit.backlog() > 0;
  }

  /** Lists those that are far from hot, or inlined in all their callers. Tells whether any is. */
  private boolean findLukewarm(Jit jit) {
    List<Method> found = warmestFirst(jit.methods(ProfileWriter.LUKEWARM), ProfileWriter.LUKEWARM);
    int ofTheService = 0;
    for (Method method : found) {
      ofTheService += method.isOfTheJdk() ? 0 : 1;
    }
    lukewarm.clear();
    early.clear();
    while (!found.isEmpty()) {
      Method method = found.removeLast();
      if ((ofTheService >= MANY_METHODS || !method.isOfTheJdk())
          && method.lacksCode()
          && notesOf(method).requests == 0) {
        lukewarm.add(method.id());
      }
    }
    return !lukewarm.isEmpty();
  }

  /** Passes over what other seeders have published meanwhile. */
  private void askForLukewarm(Jit jit, long nowNs) {
    for (int left = jit.isHeir() || disuse.hasSeenEnough() ? HEIRS_BATCH : BATCH;
        left > 0 && !lukewarm.isEmpty(); ) {
      int next = lukewarm.size() - 1 - jit.pick(lukewarm.size());
      Method method = jit.method(lukewarm.get(next));
      if (method != null && !hurries && isStillLearning(method, jit)) {
        early.add(method.id());
        earlyNs = nowNs;
      } else if (method != null && takeOn(method, jit)) {
        left--;
      }
      // Only now, as a redefinition may end the above.
      lukewarm.remove(next);
    }
  }

  /** An heir waits for a changed or new method's profile, unless that has stopped growing. */
  private boolean isStillLearning(Method method, Jit jit) {
    if (!method.lacksCode() || !jit.isTooEarlyFor(method.id())) {
      return false;
    }
    Notes notes = notesOf(method);
    boolean hasGrown = method.heat() > notes.heatWhenEarly;
    notes.heatWhenEarly = method.heat();
    return hasGrown;
  }

  /** Tells whether the method is this seeder's to compile. */
  private boolean takeOn(Method method, Jit jit) {
    boolean isDisused = disuse.has(method.id(), method.heat());
    // Another cohort's heir may have had no use for it.
    if (jit.isPublished(method.id(), /* anyCodeWillDo= */ isDisused || !jit.isHeir())) {
      Notes notes = notesOf(method);
      passedOver += notes.isPassedOver || method.isOfTheJdk() ? 0 : 1;
      notes.isPassedOver = true;
      return false;
    }
    if (method.lacksCode() && !method.isQueued()) {
      // An heir has seen too little traffic to tell. See journal/a-quicker-heir.md.
      if (isDisused && !jit.isHeir()) {
        jit.spareEffortOn(method.id());
      }
      ask(method, jit);
    }
    return true;
  }

  /** Once it is known which the service still calls, those go first. */
  private void countCalls(Jit jit, long nowNs) {
    if (disuse.hasSeenEnough() || nowNs - nextCountNs < 0) {
      return;
    }
    List<Long> silent = new ArrayList<>();
    List<Long> called = new ArrayList<>();
    for (long id : lukewarm) {
      Method method = jit.method(id);
      if (method != null) {
        (disuse.count(id, method.heat(), !method.isOfTheJdk()) ? called : silent).add(id);
      }
    }
    if (disuse.hasSeenEnough()) {
      lukewarm.clear();
      lukewarm.addAll(silent);
      lukewarm.addAll(called);
    }
    nextCountNs = nowNs + COUNT_NS;
  }

  /** Tells whether it has asked now. */
  private boolean ask(Method method, Jit jit) {
    Notes notes = notesOf(method);
    if (notes.requests == MOST_REQUESTS) {
      return false;
    }
    boolean hasAsked = jit.compile(method.id(), Jit.OPTIMIZED);
    notes.requests++;
    return hasAsked;
  }

  private void replaceUntraced(List<Method> methods) {
    for (Method method : methods) {
      if (method.level() == Jit.OPTIMIZED && method.compileId() <= untraced) {
        replacements.add(new Replacement(method.id(), untraced, Jit.OPTIMIZED));
      }
    }
  }

  /** Each stays until its compile has ended, and is asked for again if a redefinition failed it. */
  private void askForReplacements(Jit jit) {
    boolean isBusy = jit.backlog() > 0;
    for (int i = replacements.size() - 1; i >= 0; i--) {
      Replacement next = replacements.get(i);
      // There can be thousands of these, and this runs after each compile.
      if (!(isBusy && next.redefinitions == jit.redefinitions()) && !askFor(next, jit)) {
        replacements.remove(i);
      }
    }
  }

  /** Tells whether it is still open. */
  private static boolean askFor(Replacement next, Jit jit) {
    boolean isNew = next.redefinitions == NEVER;
    if (isNew && !jit.giveWay(next.id, next.upTo, next.level)) {
      return false;
    }
    Method method = jit.method(next.id);
    if (method == null || method.isQueued()) {
      return method != null;
    }
    long redefinitions = jit.redefinitions();
    if (!isNew && (next.redefinitions == redefinitions || method.compileId() != next.oldCode)) {
      return false;
    }
    jit.compile(next.id, next.level);
    next.oldCode = method.compileId();
    next.redefinitions = redefinitions;
    return true;
  }

  private List<Method> noteFirstCode(List<Method> methods) {
    for (Method method : methods) {
      if (method.compileId() > 0 && notesOf(method).firstCompileId == 0) {
        notesOf(method).firstCompileId = method.compileId();
      }
    }
    return methods;
  }

  private boolean mayTry(long id, int mostTries) {
    Notes notes = notesOf(id);
    boolean mayTry = notes.tries < mostTries;
    notes.tries += mayTry ? 1 : 0;
    return mayTry;
  }

  private void forgetRequests() {
    for (Notes notes : allNotes) {
      notes.tries = 0;
      notes.requests = 0;
    }
    lukewarm.clear();
    early.clear();
    disuse = new Disuse();
  }

  /** A method that has been redefined has lost its code, and starts anew. */
  private Notes notesOf(Method method) {
    Notes notes = notesOf(method.id());
    if (notes.version != 0 && notes.version != method.version()) {
      notes.tries = 0;
      notes.requests = 0;
    }
    notes.version = method.version();
    return notes;
  }

  private Notes notesOf(long id) {
    Notes notes = notesById.get(id);
    if (notes == null) {
      notes = new Notes(id);
      allNotes.add(notes);
      notesById.put(id, notes);
    }
    return notes;
  }

  private static List<Method> warmestFirst(List<Method> methods, long leastHeat) {
    long[] byHeat = new long[methods.size()];
    for (int i = 0; i < byHeat.length; i++) {
      byHeat[i] = Math.min(methods.get(i).heat(), Integer.MAX_VALUE) << Integer.SIZE | i;
    }
    Arrays.sort(byHeat);
    List<Method> sorted = new ArrayList<>();
    for (int i = byHeat.length - 1; i >= 0 && byHeat[i] >> Integer.SIZE >= leastHeat; i--) {
      sorted.add(methods.get((int) byHeat[i]));
    }
    return sorted;
  }
}
