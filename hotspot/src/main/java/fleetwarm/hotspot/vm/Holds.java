package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/**
 * A <em>hold</em> is a time in which a thread keeps classes loaded for our sake. The service may
 * have dropped them, and need the room that they and their statics take. So an allocation that
 * fails during a hold waits for all holds to end, and is tried again while new ones wait.
 */
public final class Holds {
  // Three ints: the holds that last, those that have ended, and the allocations that wait.
  private static final int OPEN = 0;
  private static final int ENDED = 4;
  private static final int NEEDS = 8;
  private static final long COUNTS = Raw.allocate(2 * Long.BYTES);

  /** Under it each thread has the number of its own holds. */
  private static final long KEY_NUMBER = Native.newThreadKey(0);

  private static final Word KEY = Word.of(KEY_NUMBER);
  private static final long GET = Native.function("pthread_getspecific");
  private static final long SET = Native.function("pthread_setspecific");
  private static final long NAP = Native.function("usleep");
  private static final Word NAP_US = Word.of(1000);

  /** The other side may need a lock of the waiting thread's, or be suspended. */
  private static final Word MOST_NAPS = Word.of(10_000);

  private static final long BEGIN = beginning();
  private static final long END = ending();

  private static boolean areAwaited;

  private Holds() {}

  /** The same thread must {@link #end} it, before it waits for anything slow. */
  public static void begin() {
    Native.call(BEGIN, 0, 0, 0);
  }

  public static void end() {
    Native.call(END, 0, 0, 0);
  }

  /** For a thread on which others wait during their holds. Its allocations then fail at once. */
  public static void neverWaitHere() {
    Native.call(SET, KEY_NUMBER, Native.call(GET, KEY_NUMBER, 0, 0) + 1, 0);
  }

  /** For good, in the heap and in the metaspace. */
  public static synchronized void haveAllocationsWait() {
    if (areAwaited) {
      return;
    }
    String[] allocators = {
      Unexported.G1_COLLECTED_HEAP_MEM_ALLOCATE,
      Unexported.COLLECTED_HEAP_SATISFY_FAILED_METADATA_ALLOCATION
    };
    for (String allocator : allocators) {
      long slot = Detours.slotOfHeap(allocator);
      Detours.override(slot, retrying(Raw.word(slot)));
    }
    areAwaited = true;
  }

  /**
   * Assembles a stand-in for the function with which a compiler's thread takes its next task. Each
   * compile is then a hold, as long as the word at {@code whileSet} is not 0.
   */
  public static long aroundCompiles(long takeTask, Word whileSet) {
    Procedure p = new Procedure();
    Label rests = p.label();
    Label takes = p.label();
    Label done = p.label();
    Word thread = p.argument(1);
    Word naps = p.variable(MOST_NAPS);
    p.jumpIfZero(p.call(GET, KEY), rests);
    p.call(END);
    p.mark(rests);
    p.jumpIfZero(count(p, NEEDS), takes);
    spend(p, naps, takes);
    napOutsideTheVm(p, thread);
    p.jump(rests);
    p.mark(takes);
    Word task = p.call(takeTask, p.argument(0), thread);
    p.jumpIfZero(task, done);
    p.jumpIfZero(p.load(whileSet, 0), done);
    open(p, 1);
    p.mark(done);
    p.give(task);
    return p.finish();
  }

  /** It joins a hold that lasts, which may be this thread's or be waiting for it. */
  private static long beginning() {
    Procedure p = new Procedure();
    Label go = p.label();
    Word naps = p.variable(MOST_NAPS);
    Label look = p.here();
    p.jumpIfZero(count(p, NEEDS), go);
    p.jumpUnlessZero(count(p, OPEN), go);
    spend(p, naps, go);
    p.call(NAP, NAP_US);
    p.jump(look);
    p.mark(go);
    open(p, 1);
    p.give(Word.ZERO);
    return p.finish();
  }

  private static long ending() {
    Procedure p = new Procedure();
    p.increase(Word.of(COUNTS), ENDED, 1);
    open(p, -1);
    p.give(Word.ZERO);
    return p.finish();
  }

  private static long retrying(long allocator) {
    Procedure p = new Procedure();
    Label wasHeld = p.label();
    Label holdsNone = p.label();
    Label waits = p.label();
    Label done = p.label();
    Label give = p.label();
    Word naps = p.variable(MOST_NAPS);
    Word needs = p.variable(Word.ZERO);
    Label attempt = p.here();
    Word ended = count(p, ENDED);
    Word memory = p.call(allocator, p.argument(0), p.argument(1), p.argument(2), p.argument(3));
    p.jumpUnlessZero(memory, done);
    p.jumpUnlessZero(count(p, OPEN), wasHeld);
    p.jumpIf(count(p, ENDED), Test.EQUAL, ended, done);

    p.mark(wasHeld);
    Word thread = p.call(Unexported.THREAD_LOCAL_STORAGE_THREAD);
    p.jumpIfZero(p.call(GET, KEY), holdsNone);
    // It may be in its own way. Its error must not set off ExitOnOutOfMemoryError or a dump.
    p.store(thread, Unpublished.THREAD_FAILS_UNREPORTED, Word.ONE, 1);
    p.jump(done);
    p.mark(holdsNone);
    p.jumpUnlessZero(needs, waits);
    p.set(needs, Word.ONE);
    p.increase(Word.of(COUNTS), NEEDS, 1);
    p.mark(waits);
    spend(p, naps, done);
    napOutsideTheVm(p, thread);
    p.jumpUnlessZero(count(p, OPEN), waits);
    // A hold may slip in, but not again and again: a try takes whole collections.
    p.set(naps, p.shift(naps, -4));
    OverheadLimit.liftForNextCollection(p);
    p.jump(attempt);

    p.mark(done);
    p.jumpIfZero(needs, give);
    p.increase(Word.of(COUNTS), NEEDS, -1);
    p.mark(give);
    p.give(memory);
    return p.finish();
  }

  private static void open(Procedure p, int more) {
    p.call(SET, KEY, p.add(p.call(GET, KEY), more));
    p.increase(Word.of(COUNTS), OPEN, more);
  }

  private static Word count(Procedure p, int which) {
    return p.load(Word.of(COUNTS), which, 4);
  }

  private static void spend(Procedure p, Word naps, Label noneLeft) {
    p.jumpIfZero(naps, noneLeft);
    p.set(naps, p.add(naps, -1));
  }

  private static void napOutsideTheVm(Procedure p, Word thread) {
    VmProcedure.leaveVm(p, thread);
    p.call(NAP, NAP_US);
    VmProcedure.enterVm(p, thread, /* maySuspend= */ false);
  }
}
