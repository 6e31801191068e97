package fleetwarm.hotspot.install;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.Reports;
import fleetwarm.hotspot.vm.VmMethod;

/**
 * Has a thread that is busy in the interpreter leave its core to a thread of ours that is getting
 * code ready there. That work takes the core either way, and the sooner it is done, the less is
 * interpreted and compiled. A higher priority would take a privilege. See journal/right-of-way.md.
 *
 * <p>The thread only yields. So it goes on at once if nothing else can run, and never waits for the
 * cache.
 */
public final class RightOfWay {
  /** At one report. The first may only bring another of the JVM's threads to the core. */
  private static final int MOST_YIELDS = 4;

  /** Cores past these share a place. */
  private static final int CORES = 1 << 10;

  /** For each core, how many of our threads have begun their work there. */
  private static final long AT_WORK = Raw.allocate((long) CORES * Integer.BYTES);

  private static final long CORE = Native.function("sched_getcpu");

  private RightOfWay() {}

  /**
   * For work that waits for no node and no disk, as each yield would go to a busy neighbour
   * meanwhile. Returns what {@link #end} must then be given.
   */
  public static long begin() {
    long place = AT_WORK + (Native.call(CORE, 0, 0, 0) & (CORES - 1)) * Integer.BYTES;
    Raw.UNSAFE.getAndAddInt(null, place, 1);
    return place;
  }

  public static void end(long place) {
    Raw.UNSAFE.getAndAddInt(null, place, -1);
  }

  /** Hooks the interpreter's reports, for good. The function tells which threads are ours. */
  public static void grant(long isOwnThread) {
    Procedure p = new Procedure();
    Label usual = p.label();
    Word method = p.load(p.argument(0), 0);
    Word code = p.load(method, VmMethod.CODE);
    giveWay(p, isOwnThread, p.argument(6), Native.function("sched_yield"));
    // The report might ask for a compile, which would displace what has just gone in.
    p.jumpIf(code, Test.EQUAL, p.load(method, VmMethod.CODE), usual);
    p.give(Word.ZERO);
    p.mark(usual);
    p.passTo(Reports.OF_INTERPRETER.next());
    Reports.OF_INTERPRETER.add(p.finish());
  }

  static void giveWay(Procedure p, long isOwnThread, Word thread, long stepBack) {
    Label done = p.label();
    Word left = p.variable(Word.of(MOST_YIELDS));
    Label again = p.here();
    Word place = p.shift(p.and(p.call(CORE), CORES - 1), 2);
    p.jumpIfZero(p.load(p.add(place, AT_WORK), 0, Integer.BYTES), done);
    p.jumpUnlessZero(p.call(isOwnThread, thread), done);
    p.jumpUnlessZero(p.and(p.load(thread, "Thread::_poll_data"), 1), done); // A safepoint is due.
    p.call(stepBack);
    p.set(left, p.add(left, -1));
    p.jumpUnlessZero(left, again);
    p.mark(done);
  }
}
