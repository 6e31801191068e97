package fleetwarm.hotspot.install;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * Sends a frame back to the interpreter while the heap may be full, though C2 has removed objects
 * from it. The VM would make those once the frame goes on, and would drop the frame with its
 * handlers if it found no room then. So they are made at once, as for a debugger, in room that the
 * thread has to itself.
 */
final class RemovedObjects {
  /** It holds over a hundred of the largest arrays that C2 removes. */
  private static final int ROOM_BYTES = 64 << 10;

  /** Each filler takes half of the room that is left, or gets the thread a new buffer. */
  private static final int MOST_FILLERS = 32;

  private static final int TYPE_OF_BYTES = 8;

  private RemovedObjects() {}

  /** Keeps the VM from making them a second time, only to put the first ones in their place. */
  static void watch(Detours detours) {
    Procedure p = new Procedure();
    Label usual = p.label();
    long areMade = Libjvm.symbol(Unexported.ESCAPE_BARRIER_OBJS_ARE_DEOPTIMIZED);
    Word frame = p.load(p.argument(1), 0);
    p.jumpIfZero(p.low(p.call(areMade, p.argument(0), frame), 1), usual);
    p.give(Word.ZERO);
    p.mark(usual);
    p.passTo(Detours.callee(Hook.REMOVED_OBJECTS));
    detours.redirect(Hook.REMOVED_OBJECTS, p.finish());
  }

  /**
   * Assembles a function for a thread in the VM, whose allocations fail unreported. It takes the
   * thread and its frame's stack pointer, and tells whether there was room. If not, the frame stays
   * as it is.
   */
  static long restorer() {
    long restore = restore();
    Procedure p = new Procedure();
    Word thread = p.argument(0);
    Word environment = p.add(thread, VmTables.offset("JavaThread::_jni_environment"));
    Word none = Word.ZERO;
    VmProcedure.leaveVm(p, thread);
    Word hadRoom = p.call(restore, environment, none, none, none, none, p.argument(1));
    VmProcedure.enterVm(p, thread);
    p.give(hadRoom);
    return p.finish();
  }

  /** Nothing blocks between finding the room and using it, so no collection can take it away. */
  private static long restore() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Label noRoom = p.label();
    findRoom(p, vm.thread, noRoom);
    Word code = p.call(Unexported.CODE_CACHE_FIND_BLOB, p.load(vm.a, -Long.BYTES));
    Word barrier = p.buffer(3 * Long.BYTES);
    p.store(barrier, 0, vm.thread); // Who asks,
    p.store(barrier, Long.BYTES, vm.thread); // about whose frame,
    p.store(barrier, 2 * Long.BYTES, Word.ONE); // and that the barrier is active.
    p.call(Unexported.ESCAPE_BARRIER_DEOPTIMIZE_OBJECTS, barrier, vm.thread, vm.a);
    // The heap may soon be full, and the next failure in this code would then find no room.
    Discards.makeNotEntrant(p, code);
    vm.clearException();
    vm.give(Word.ONE);
    p.mark(noRoom);
    vm.clearException();
    return vm.finish();
  }

  /** Allocates until the thread's own buffer has the room. */
  private static void findRoom(Procedure p, Word thread, Label failed) {
    Label found = p.label();
    Label isLarge = p.label();
    Word buffer = p.add(thread, VmTables.offset("Thread::_tlab"));
    long wordsOfNext = VmTables.offset("ThreadLocalAllocBuffer::_desired_size");
    Word leastWords = Word.of(2 * ROOM_BYTES / Long.BYTES);
    Word fillers = p.variable(Word.of(MOST_FILLERS));
    Label again = p.here();
    Word end = p.load(buffer, "ThreadLocalAllocBuffer::_end");
    Word room = p.subtract(end, p.load(buffer, "ThreadLocalAllocBuffer::_top"));
    p.jumpIf(room, Test.NOT_BELOW, Word.of(ROOM_BYTES), found);
    p.jumpIfZero(fillers, failed);
    p.set(fillers, p.add(fillers, -1));
    p.jumpIf(p.load(buffer, wordsOfNext), Test.NOT_BELOW, leastWords, isLarge);
    p.store(buffer, wordsOfNext, leastWords);
    p.mark(isLarge);
    long allocate = Detours.callee(Hook.SLOW_PRIMITIVES);
    p.jumpIfZero(p.call(allocate, Word.of(TYPE_OF_BYTES), p.shift(room, -1), thread), failed);
    p.jump(again);
    p.mark(found);
  }
}
