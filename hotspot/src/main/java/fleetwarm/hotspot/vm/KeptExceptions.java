package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/**
 * Lets C2 throw the exception that the VM keeps, which has no message and no trace, only at an
 * instruction that has really had such a fault in this process. C2 itself goes by the method's
 * counts of traps. Under plain {@code java} the profile prevents most traps, but shared code and
 * code from a thin profile meet many that are no faults.
 *
 * <p>Any other fault is left to the interpreter, by a trap that drops the code if it recurs. See
 * journal/bugs/trap-of-shared-code-strips-the-first-exception.md.
 */
public final class KeptExceptions {
  private static final int SLOTS = 1 << 12;

  /** A fault that finds no free slot among so many is judged as in any JVM. */
  private static final int TRIES = 32;

  private static final int REASON_BITS = 8;

  /** A set of faults. Each is the place of an instruction in its method's body, and a reason. */
  private static final Word FAULTS = Word.of(Raw.allocate((long) (SLOTS + TRIES) * Long.BYTES));

  /** A seeder's further condition, or 0. */
  private static final long CONDITION = Raw.allocate(Long.BYTES);

  private static boolean areWatched;

  private final Detours detours = new Detours();
  private final long find = find();

  /** For a compiler's thread: whether the fault that it has last asked about may lose its trace. */
  private final Word verdict = Word.of(Native.newThreadKey(0));

  /** For any other thread: what its latest trap asks the VM to do about the code. */
  private final Word action = Word.of(Native.newThreadKey(0));

  private KeptExceptions() {}

  /** For good. */
  public static synchronized void watch() {
    if (!areWatched && VmFlags.isOn("OmitStackTraceInFastThrow")) {
      new KeptExceptions().redirect();
      areWatched = true;
    }
  }

  /** The same for a seeder, where a function must also agree. It takes a method. */
  public static void watch(long condition) {
    Raw.UNSAFE.putLongVolatile(null, CONDITION, condition);
    watch();
  }

  private void redirect() {
    noteFaults();
    noteActions();
    noteTraps();
    judge();
    askIfAllowed(Hook.OMITTED_TRACE, new Procedure());
    askIfAllowed(Hook.JUDGED_INSTRUCTION, new Procedure());
    detours.leaveOut(Hook.JUDGED_TRAPS);
    if (!Hook.JUDGED_TRACE.isEmpty()) {
      // On a no, C2 takes the bytecode in place of an intrinsic, so a seeder can share the code.
      Procedure p = new Procedure();
      Label instance = p.label();
      p.jumpIfZero(p.load(Word.of(CONDITION), 0), instance);
      p.give(Word.ZERO);
      p.mark(instance);
      askIfAllowed(Hook.JUDGED_TRACE, p);
    }
  }

  private void noteFaults() {
    Procedure p = new Procedure();
    note(p, faultOf(p, p.load(p.argument(0), "MethodData::_method"), p.argument(1), p.argument(2)));
    p.passTo(Detours.callee(Hook.FAULT_OF_INTERPRETER));
    detours.redirect(Hook.FAULT_OF_INTERPRETER, p.finish());
  }

  /** A fault's trap lets the code stay for a while. That of a lost bet on a null drops it. */
  private void noteActions() {
    Procedure p = new Procedure();
    Word request = p.subtract(Word.of(-1), p.argument(1));
    int shift = VmTables.constant("Deoptimization::_action_shift");
    int mask = (1 << VmTables.constant("Deoptimization::_action_bits")) - 1;
    p.call(Native.function("pthread_setspecific"), action, p.and(request, (long) mask << shift));
    p.passTo(Detours.callee(Hook.TRAP));
    detours.redirect(Hook.TRAP, p.finish());
  }

  /**
   * An intrinsic's null argument, zero divisor or overflow is a fault of its call to C2, but not to
   * the interpreter.
   */
  private void noteTraps() {
    Procedure p = new Procedure();
    Label counts = p.label();
    Label done = p.label();
    Word method = p.load(p.argument(0), "MethodData::_method");
    Word reason = p.low(p.argument(2), 4);
    p.jumpIf(reason, Test.EQUAL, reason("intrinsic"), counts);
    p.jumpIf(reason, Test.EQUAL, reason("div0_check"), counts);
    p.jumpIf(reason, Test.UNEQUAL, reason("null_check"), done);
    p.mark(counts);
    int ofFault =
        VmTables.constant("Deoptimization::Action_maybe_recompile")
            << VmTables.constant("Deoptimization::_action_shift");
    p.jumpIf(
        p.call(Native.function("pthread_getspecific"), action),
        Test.UNEQUAL,
        Word.of(ofFault),
        done);
    note(p, faultOf(p, method, p.argument(1), reason));
    p.mark(done);
    p.passTo(Detours.callee(Hook.COUNTED_TRAP));
    detours.redirect(Hook.COUNTED_TRAP, p.finish());
  }

  /** C2's first question about a fault is the only one that names its instruction. */
  private void judge() {
    Procedure p = new Procedure();
    Label found = p.label();
    Label done = p.label();
    Word method = p.load(p.argument(1), Unpublished.CI_SUBJECT);
    Word slot = p.call(find, faultOf(p, method, p.argument(2), p.argument(3)));
    Word allows = p.variable(Word.ONE);
    p.jumpIfZero(slot, found);
    p.set(allows, p.load(slot, 0));
    p.jumpIfZero(allows, done);
    p.mark(found);
    Word condition = p.load(Word.of(CONDITION), 0);
    p.jumpIfZero(condition, done);
    p.set(allows, p.call(condition, method));
    p.mark(done);
    p.call(Native.function("pthread_setspecific"), verdict, allows);
    p.passTo(Detours.callee(Hook.HEAT_OF_FAULT));
    detours.redirect(Hook.HEAT_OF_FAULT, p.finish());
  }

  private void askIfAllowed(String hook, Procedure p) {
    Label no = p.label();
    p.jumpIfZero(p.call(Native.function("pthread_getspecific"), verdict), no);
    p.passTo(Detours.callee(hook));
    p.mark(no);
    p.give(Word.ZERO);
    detours.redirect(hook, p.finish());
  }

  /** If two threads take one slot, the loser's fault is noted when it comes again. */
  private void note(Procedure p, Word fault) {
    Label full = p.label();
    Word slot = p.call(find, fault);
    p.jumpIfZero(slot, full);
    p.store(slot, 0, fault);
    p.mark(full);
  }

  /** Takes a fault. Gives the slot that has it, or else a free one for it, or else 0. */
  private static long find() {
    Procedure p = new Procedure();
    Label found = p.label();
    Word hash = p.shift(p.multiply(p.argument(0), Word.of(0x9E3779B97F4A7C15L)), -40);
    Word slot = p.add(FAULTS, p.shift(p.and(hash, SLOTS - 1), 3));
    Word end = p.add(slot, (long) TRIES * Long.BYTES);
    Label next = p.here();
    Word held = p.load(slot, 0);
    p.jumpIfZero(held, found);
    p.jumpIf(held, Test.EQUAL, p.argument(0), found);
    p.set(slot, p.add(slot, Long.BYTES));
    p.jumpIf(slot, Test.BELOW, end, next);
    p.give(Word.ZERO);
    p.mark(found);
    p.give(slot);
    return p.finish();
  }

  private static Word faultOf(Procedure p, Word method, Word index, Word reason) {
    return p.or(p.shift(instructionOf(p, method, index), REASON_BITS), p.low(reason, 1));
  }

  private static Word instructionOf(Procedure p, Word method, Word index) {
    Word code = p.add(MethodWords.bodyOf(p, method), VmTables.sizeOf("ConstMethod"));
    return p.add(code, p.withSign(index));
  }

  private static Word reason(String name) {
    return Word.of(VmTables.constant("Deoptimization::Reason_".concat(name)));
  }
}
