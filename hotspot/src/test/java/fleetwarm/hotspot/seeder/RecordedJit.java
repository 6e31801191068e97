package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.seeder.Settling.Phase;
import fleetwarm.sharing.Division;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Replays a seeding for a plan, with one C2 thread and a simulated clock. Each line of a recording
 * is a method, whose id is that line's number: its heat at the wait's end, 1 if it is the JDK's,
 * the milliseconds that C2 took, and the ids of its frequent callees.
 */
final class RecordedJit implements Jit {
  static final long HOT = 5_000;
  private static final int BYTES_PER_MS = 100;
  private static final long MS = 1_000_000;

  static final class Recorded {
    final long id;
    final long[] line;
    long version;
    int level = PROFILING;
    int compileId;
    int expectedBytes;
    boolean isQueued;

    Recorded(long id, long[] line) {
      this.id = id;
      this.line = line;
      version = id;
    }

    long heat() {
      return line[0];
    }

    List<Long> callees() {
      return Arrays.stream(line).skip(3).boxed().toList();
    }
  }

  final List<Recorded> all = new ArrayList<>();
  final CompilePlan plan = new CompilePlan(HOT);

  /** The methods whose compiles the plan has taken for entries, in their order. */
  final List<Long> entries = new ArrayList<>();

  final Set<Long> publishedByOthers = new HashSet<>();
  final List<Long> steered = new ArrayList<>();
  final Set<Long> spared = new HashSet<>();
  final Set<Long> tooEarly = new HashSet<>();
  Phase phase = Phase.OPENING;
  boolean isHeir;
  long nowMs;
  int longestBacklog;
  int outlinesBetweenRedefinitions = Integer.MAX_VALUE;
  private final Division division = new Division("", /* divides= */ true);
  private final Deque<Recorded> queue = new ArrayDeque<>();
  private @Nullable Recorded compiling;
  private long endMs;
  private int lastCompileId;
  private long redefinitions;

  RecordedJit(String recording) {
    for (String line : recording.lines().toList()) {
      long[] numbers = Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray();
      all.add(new Recorded(all.size() + 1, numbers));
    }
    plan.startOver(0, 0);
  }

  Recorded get(long id) {
    return all.get((int) id - 1);
  }

  void enter(Phase next) {
    phase = next;
    step();
  }

  void runFor(long ms) {
    long untilMs = nowMs + ms;
    runUntil(() -> nowMs >= untilMs);
  }

  void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (nowMs > 3_600_000) {
        throw new AssertionError("after an hour the plan is at " + plan.stage());
      }
      step();
    }
  }

  void startOver() {
    plan.startOver(lastCompileId, nowMs * MS);
  }

  /** Fails the compile that is under way, as any redefinition does. */
  void redefine() {
    redefinitions++;
    if (compiling != null) {
      compiling.isQueued = false;
      compiling = null;
    }
  }

  /** Goes on to the reader's next wake-up. The queue is taken from its end, as C2 reorders it. */
  private void step() {
    long tookMs = compiling == null ? 50 : Math.min(50, endMs - nowMs);
    nowMs += tookMs;
    if (compiling != null && nowMs >= endMs) {
      compiling.isQueued = false;
      compiling.level = OPTIMIZED;
      compiling.compileId = ++lastCompileId;
      if (plan.compiled(compiling.id, compiling.compileId, /* isForLoop= */ false)) {
        entries.add(compiling.id);
      }
      compiling = null;
    }
    plan.advance(this, phase, nowMs * MS);
    longestBacklog = Math.max(longestBacklog, queue.size());
    if (compiling == null && !queue.isEmpty()) {
      compiling = queue.removeLast();
      endMs = nowMs + compiling.line[2];
    }
  }

  @Override
  public List<Method> methods(long leastHeat) {
    return all.stream().map(each -> method(each.id)).toList();
  }

  @Override
  public boolean mayList() {
    return true;
  }

  @Override
  public Method method(long id) {
    Recorded it = get(id);
    return new Method(
        id, it.version, it.heat(), it.isQueued, it.level, it.compileId, it.line[1] == 1);
  }

  @Override
  public void addOutlines(List<Method> methods, List<Outline> outlines) {
    for (int left = outlinesBetweenRedefinitions; outlines.size() < methods.size(); left--) {
      if (left == 0) {
        throw new IllegalStateException("redefined");
      }
      outlines.add(outlineOf(get(methods.get(outlines.size()).id())));
    }
  }

  /** Each call is as much work as another, and goes on to each callee that has as many. */
  private Outline outlineOf(Recorded it) {
    List<Outline.Call> calls = new ArrayList<>();
    for (long callee : it.callees()) {
      long count = Math.min(it.heat(), get(callee).heat());
      calls.add(new Outline.Call(callee, count, count));
    }
    return new Outline(it.heat(), 20 * it.heat(), (int) it.line[2] * BYTES_PER_MS, 100, calls);
  }

  @Override
  public boolean expectSize(long id, int bytes) {
    get(id).expectedBytes = bytes;
    return true;
  }

  @Override
  public void steerAhead(long id) {
    steered.add(id);
  }

  @Override
  public int backlog() {
    return queue.size();
  }

  @Override
  public boolean isStopped() {
    return false;
  }

  @Override
  public long redefinitions() {
    return redefinitions;
  }

  @Override
  public boolean isHeir() {
    return isHeir;
  }

  @Override
  public boolean isTooEarlyFor(long id) {
    return tooEarly.contains(id);
  }

  @Override
  public boolean isPublished(long id, boolean anyCodeWillDo) {
    return publishedByOthers.contains(id);
  }

  @Override
  public boolean hasCompany() {
    return !publishedByOthers.isEmpty();
  }

  @Override
  public boolean isTaken(long id) {
    return publishedByOthers.contains(id);
  }

  @Override
  public int rankInCompany(int rank) {
    return division.rankInCompany(rank);
  }

  @Override
  public int pick(int count) {
    return 0;
  }

  @Override
  public boolean compile(long id, int level) {
    Recorded it = get(id);
    if (!it.isQueued && it.level != level && level == OPTIMIZED) {
      it.isQueued = true;
      queue.add(it);
    } else if (!it.isQueued && it.level != level) {
      it.level = level;
      it.compileId = ++lastCompileId;
    }
    return true;
  }

  @Override
  public void spareEffortOn(long id) {
    spared.add(id);
  }

  @Override
  public boolean giveWay(long id, int compileId, int level) {
    Recorded it = get(id);
    it.level = it.level == OPTIMIZED && it.compileId <= compileId ? TRIVIAL : it.level;
    return true;
  }
}
