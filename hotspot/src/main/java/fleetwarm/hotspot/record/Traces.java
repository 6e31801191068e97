package fleetwarm.hotspot.record;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/**
 * Gives each of C2's threads the memory for a {@link Trace}. The VM starts and ends them as the
 * work comes. When one ends its pages go back, but an offer may outlive it, so its mapping stays
 * for the next.
 */
final class Traces {
  private static final int PRIVATE_ANONYMOUS_UNRESERVED = 0x4022;
  private static final int NOT_NEEDED = 4;

  /** More than a {@code pthread_mutex_t} has. One of zeros is unlocked. */
  private static final int LOCK_BYTES = 64;

  private static final long LOCK = Native.function("pthread_mutex_lock");
  private static final long UNLOCK = Native.function("pthread_mutex_unlock");

  private final Word lock = Word.of(Raw.allocate(LOCK_BYTES));
  private final Word firstSpare = Word.of(Raw.allocate(Long.BYTES));

  /** Under which a thread has its trace. */
  final Word key = Word.of(newKey());

  /** Assembles the taking of a blank trace, for a thread that has none. */
  Word take(Procedure p, Label noMemory) {
    Label fresh = p.label();
    Label has = p.label();
    p.call(LOCK, lock);
    Word trace = p.load(firstSpare, 0);
    p.jumpIfZero(trace, fresh);
    p.store(firstSpare, 0, p.load(trace, Trace.NEXT_SPARE));
    p.call(UNLOCK, lock);
    p.jump(has);
    p.mark(fresh);
    p.call(UNLOCK, lock);
    p.set(
        trace,
        p.call(
            Native.function("mmap"),
            Word.ZERO,
            Word.of(Trace.BYTES),
            Word.of(Native.READ | Native.WRITE),
            Word.of(PRIVATE_ANONYMOUS_UNRESERVED),
            Word.of(-1),
            Word.ZERO));
    p.jumpIf(trace, Test.EQUAL, Word.of(-1), noMemory);
    p.mark(has);
    p.call(Native.function("pthread_setspecific"), key, trace);
    return trace;
  }

  private long newKey() {
    Procedure p = new Procedure();
    Label done = p.label();
    Word trace = p.argument(0);
    // Once the VM has stopped compiling for good, a thread ends without coming for a task.
    CompileSize.end(p, trace);
    LargeCompiles.endTurn(p, trace);
    Word failure =
        p.call(Native.function("madvise"), trace, Word.of(Trace.BYTES), Word.of(NOT_NEEDED));
    p.jumpUnlessZero(p.low(failure, 4), done); // As for locked pages, which keep what they held.
    p.call(LOCK, lock);
    p.store(trace, Trace.NEXT_SPARE, p.load(firstSpare, 0));
    p.store(firstSpare, 0, trace);
    p.call(UNLOCK, lock);
    p.mark(done);
    p.give(Word.ZERO);
    return Native.newThreadKey(p.finish());
  }
}
