package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * Holds each of C2's threads in its parser, so that its flags can be changed. C2 measures
 * instructions before it writes them, and stops the JVM if they have grown in between.
 */
final class Pause {
  private static final long LIMIT_NS = 60_000_000_000L;
  private static final int NAP_MICROS = 2000;
  private static final long NAP = Native.function("usleep");

  /** The addresses of two {@code int}s: whether the pause is over, and how many it holds. */
  private final long over = Raw.allocate(Long.BYTES);

  private final long held = over + Integer.BYTES;

  /** Assembles the wait, for a hook in the parser. A JVM that halts ends it too. */
  void holdIn(Procedure p) {
    Label done = p.label();
    p.increase(Word.of(held), 0, 1);
    Label wait = p.here();
    p.jumpUnlessZero(p.load(Word.of(over), 0, 4), done);
    p.jumpUnlessZero(p.load(Word.of(Hooks.HALTING), 0, 1), done);
    p.call(NAP, Word.of(NAP_MICROS));
    p.jump(wait);
    p.mark(done);
  }

  /** Returns once each compile that was past its parsing has ended. The hook must be in. */
  void awaitAll() {
    long busy = countBusy();
    long startNs = System.nanoTime();
    // A thread that is held stays busy, so those are counted first.
    while (Raw.UNSAFE.getIntVolatile(null, held) != Native.run(busy, null, null, 0, 0)) {
      if (System.nanoTime() - startNs > LIMIT_NS) {
        throw new UnsupportedJvm("one of C2's compiles does not end");
      }
      Native.call(NAP, NAP_MICROS, 0, 0);
    }
  }

  void end() {
    Raw.UNSAFE.putIntVolatile(null, over, 1);
  }

  /** Counts C2's threads that are in a compile. The lock keeps each from being freed. */
  private static long countBusy() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word lock = p.valueOf(Unexported.THREADS_LOCK);
    p.call(Unexported.MUTEX_LOCK, lock);
    Word list = p.load(Word.of(VmTables.offset("ThreadsSMRSupport::_java_thread_list")), 0);
    Word threads = p.load(list, "ThreadsList::_threads");
    Word left = p.load(list, "ThreadsList::_length", 4);
    Word busy = p.variable(Word.ZERO);
    Label done = p.label();
    Label next = p.here();
    p.jumpIfZero(left, done);
    p.set(left, p.add(left, -1));
    Word thread = p.load(p.add(threads, p.shift(left, 3)), 0);
    p.jumpUnlessKind(thread, Unexported.COMPILER_THREAD_VTABLE, next);
    Word queue = p.load(thread, Unpublished.COMPILER_THREAD_QUEUE);
    p.jumpIf(queue, Test.UNEQUAL, p.load(Word.of(Steering.QUEUE), 0), next);
    p.jumpIfZero(p.load(thread, Unpublished.COMPILER_THREAD_ENV), next);
    p.set(busy, p.add(busy, 1));
    p.jump(next);
    p.mark(done);
    p.call(Unexported.MUTEX_UNLOCK, lock);
    vm.give(busy);
    return vm.finish();
  }
}
