package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;

/**
 * Keeps each intrinsic that reads a whole array before the later stores to that array. C2 does not
 * know which memory these read, and so can run {@code Arrays.hashCode}, {@code Arrays.equals} or a
 * builder's {@code getChars} too late. See journal/bugs/array-is-read-after-a-later-store.md.
 */
final class ArrayReads {
  /** The operands of a hash are its result, array, length, first value and type of element. */
  private static final int TYPE_OPERAND = 4;

  private ArrayReads() {}

  static void install(Detours detours) {
    setMemoryOf(Unexported.ARRAYS_HASHCODE_NODE_VTABLE, hashedElements());
    setMemoryOf(Unexported.ARRAY_EQUALS_C_NODE_VTABLE, chars());
    setMemoryOf(Unexported.ARRAY_EQUALS_C_EVEX_NODE_VTABLE, chars());
    assumeBytes(detours);
    fence(detours, Hook.COPY_OF_TEXT);
    fence(detours, Hook.ENCODING_OF_TEXT);
  }

  /** Replaces the function by which one kind of instruction tells the memory that it reads. */
  private static void setMemoryOf(String table, long function) {
    Detours.override(table, Unexported.MACH_NODE_ADR_TYPE, function);
  }

  private static long hashedElements() {
    Procedure p = new Procedure();
    Word operands = p.load(p.argument(0), Unpublished.MACH_NODE_OPERANDS);
    Word operand = p.load(operands, TYPE_OPERAND * Long.BYTES);
    Word element = p.call(Unexported.IMM_U8_OPER_CONSTANT, operand);
    p.give(
        p.load(
            p.add(p.shift(element, 3), Word.of(Libjvm.symbol(Unexported.TYPE_ARY_PTR_BODIES))), 0));
    return p.finish();
  }

  private static long chars() {
    Procedure p = new Procedure();
    p.give(p.valueOf(Unexported.TYPE_ARY_PTR_CHARS));
    return p.finish();
  }

  /** All other instructions that read memory and do not tell which are for texts and bytes. */
  private static void assumeBytes(Detours detours) {
    Procedure p = new Procedure();
    Label told = p.label();
    Word memory = p.variable(p.argument(1));
    p.jumpUnlessZero(memory, told);
    p.set(memory, p.valueOf(Unexported.TYPE_ARY_PTR_BYTES));
    p.mark(told);
    long find = Detours.callee(Hook.MEMORY_OF_LOAD);
    p.give(p.call(find, p.argument(0), memory, p.argument(2), p.argument(3)));
    detours.redirect(Hook.MEMORY_OF_LOAD, p.finish());
  }

  /**
   * Puts a barrier, which takes no instruction, behind a copy between bytes and chars. C2 orders
   * such a copy only by the array that it writes.
   */
  private static void fence(Detours detours, String hook) {
    Procedure p = new Procedure();
    Label done = p.label();
    Word kit = p.argument(0);
    Word isReplaced = p.low(p.call(Detours.callee(hook), kit, p.argument(1)), 1);
    p.jumpIfZero(isReplaced, done);
    p.jumpUnlessZero(p.low(p.call(Unexported.GRAPH_KIT_STOPPED, kit), 1), done);
    Word barrier = p.call(Unexported.MEM_BAR_CPU_ORDER_NODE_OPCODE, Word.ZERO);
    p.call(Unexported.GRAPH_KIT_INSERT_MEM_BAR, kit, barrier, Word.ZERO);
    p.mark(done);
    p.give(isReplaced);
    detours.redirect(hook, p.finish());
  }
}
