package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.OverheadLimit;
import fleetwarm.hotspot.vm.VmCode;
import java.util.List;

/**
 * C2 makes an allocation of calls such as {@code Arrays.copyOf}, and its {@code OutOfMemoryError}
 * would lack their frames. So where shared code notes that the interpreter may make such a call
 * again, the allocation fails unreported, and the frame goes back to the interpreter.
 */
final class FailedAllocations {
  private static final long EXCEPTION = VmTables.offset("ThreadShadow::_pending_exception");
  private static final int ROW_SHIFT = Integer.numberOfTrailingZeros(VmTables.sizeOf("PcDesc"));

  /**
   * The VM gives only its first four errors a trace, and one may fail in a few nested methods. More
   * second tries would gain nothing, and would hide each error of the {@link OverheadLimit}.
   */
  private static final Word MOST_SECOND_TRIES = Word.of(4 * 3);

  private final Word failures = Word.of(Raw.allocate(Integer.BYTES));
  private final long rowOfCall = rowOfCall();

  private FailedAllocations() {}

  static void watch(Detours detours) {
    FailedAllocations hooks = new FailedAllocations();
    for (String hook : List.of(Hook.SLOW_OBJECTS, Hook.SLOW_PRIMITIVES, Hook.SLOW_UNZEROED)) {
      detours.redirect(hook, hooks.allocating(Detours.callee(hook), 2));
    }
    detours.redirect(Hook.SLOW_INSTANCE, hooks.allocating(Detours.callee(Hook.SLOW_INSTANCE), 1));
  }

  private long allocating(long original, int threadAt) {
    Procedure p = new Procedure();
    Label usual = p.label();
    Label done = p.label();
    Word thread = p.argument(threadAt);
    Word frame = callersFrame(p, thread);
    Word row = p.call(rowOfCall, p.load(frame, -Long.BYTES));
    p.jumpIfZero(row, usual);
    Word flags = p.load(row, "PcDesc::_flags", 4);
    p.jumpIfZero(p.and(flags, VmTables.constant("PcDesc::PCDESC_reexecute")), usual);
    p.jumpIf(p.load(failures, 0, Integer.BYTES), Test.NOT_BELOW, MOST_SECOND_TRIES, usual);
    p.store(thread, Unpublished.THREAD_FAILS_UNREPORTED, Word.ONE, 1);
    Word object = p.call(original, p.argument(0), p.argument(1), p.argument(2));
    p.jumpIfZero(p.load(thread, EXCEPTION), done);
    p.store(thread, EXCEPTION, Word.ZERO);
    p.increase(failures, 0, 1);
    OverheadLimit.liftForNextCollection(p);
    p.call(Unexported.OPTO_RUNTIME_DEOPTIMIZE_CALLER_FRAME, thread);
    p.mark(done);
    p.store(thread, Unpublished.THREAD_FAILS_UNREPORTED, Word.ZERO, 1);
    p.give(object);

    p.mark(usual);
    p.passTo(original);
    return p.finish();
  }

  /**
   * Takes a return address, and gives its row if it lies in shared code. Once a frame has been
   * deoptimized, its address leads to no call.
   */
  private static long rowOfCall() {
    Procedure p = new Procedure();
    Label no = p.label();
    Label below = p.label();
    Label found = p.label();
    Word at = p.argument(0);
    Word code = p.call(Unexported.CODE_CACHE_FIND_BLOB, at);
    p.jumpIfZero(code, no);
    p.jumpIf(p.load(code, Header.NAME), Test.UNEQUAL, Word.of(Reliances.NAME), no);

    // Its rows for calls are sorted by their offsets. The first is only a sentinel.
    Word offset = p.subtract(at, VmCode.startOf(p, code));
    Word rows = VmCode.callsOf(p, code);
    Word low = p.variable(Word.ONE);
    Word high = p.shift(p.subtract(VmCode.callsEndOf(p, code), rows), -ROW_SHIFT);
    Label search = p.here();
    p.jumpIf(low, Test.NOT_BELOW, high, no);
    Word middle = p.shift(p.add(low, high), -1);
    Word row = p.add(rows, p.shift(middle, ROW_SHIFT));
    Word its = p.load(row, "PcDesc::_pc_offset", 4);
    p.jumpIf(offset, Test.EQUAL, its, found);
    p.jumpIf(offset, Test.BELOW, its, below);
    p.set(low, p.add(middle, 1));
    p.jump(search);
    p.mark(below);
    p.set(high, middle);
    p.jump(search);
    p.mark(found);
    p.give(row);
    p.mark(no);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** The stack pointer of C2's code that has sent a thread into the VM through a stub. */
  private static Word callersFrame(Procedure p, Word thread) {
    long anchor = VmTables.offset("JavaThread::_anchor");
    Word stack = p.load(thread, anchor + VmTables.offset("JavaFrameAnchor::_last_Java_sp"));
    Word stub = p.call(Unexported.CODE_CACHE_FIND_BLOB, p.load(stack, -Long.BYTES));
    return p.add(stack, p.shift(p.load(stub, Header.FRAME_WORDS, 4), 3));
  }
}
