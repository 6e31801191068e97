package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.vm.VmFlags;
import java.util.HexFormat;

/**
 * Has C1's code find a receiver's row of a profile by a loop of 61 bytes. C1 itself spends 55 bytes
 * on each row, at each call and cast, which with eight rows is half of all that it emits. The
 * counts come out the same. See journal/a-seeders-memory.md.
 */
final class RowLoops {
  /**
   * Each access is to {@code [profile + 8 * r10 + first row]}, and lacks those two and the
   * receiver. C1 keeps no value in r10. A receiver without a row runs off the end, as in C1's code.
   */
  private static final String LOOP =
      "41ba00000000" //           mov r10d, 0
          + "4a3b84d000000000" // row:   cmp receiver, [class]
          + "7518" //                    jne other
          + "4aff84d000000000" // found: inc qword [count]
          //                             jmp done, which the VM emits
          + "4a8984d000000000" // empty: mov [class], receiver
          + "ebe990" //                  jmp found
          + "4a83bcd00000000000" // other: cmp qword [class], 0
          + "74ea" //                    je empty
          + "4183c202" //                add r10d, 2
          + "4183fa%s" //                cmp r10d, 2 * rows
          + "72c9"; //                   jb row

  // Places in that code, without the VM's jump.
  private static final int COMPARE = 6;
  private static final int COUNT = 16;
  private static final int CLAIM = 24;
  private static final int TEST_EMPTY = 35;

  private static final int FIRST_ROW = Long.BYTES * (1 + Unpublished.RECORD_CELLS_BEFORE_ROWS);
  private static final int R10 = 10;
  private static final int REGISTERS = 16;

  private static boolean isTried;

  private RowLoops() {}

  /** For good. A JVM that is built otherwise goes without. */
  static synchronized void install() {
    long rows = VmFlags.get("TypeProfileWidth");
    if (!isTried && rows > 1) {
      isTried = true;
      try {
        new Detours().redirect(Hook.ROWS_OF_C1, emitting((int) rows));
      } catch (UnsupportedJvm builtOtherwise) {
        // Its code is only larger.
      }
    }
  }

  /** {@code (assembler, profile's register, profile, record, receiver's register, done)} */
  private static long emitting(int rows) {
    Procedure p = new Procedure();
    Label usual = p.label();
    Word profile = p.low(p.argument(1), 4);
    Word receiver = p.low(p.argument(4), 4);
    p.jumpIf(p.or(profile, receiver), Test.NOT_BELOW, Word.of(REGISTERS), usual);
    p.jumpIf(profile, Test.EQUAL, Word.of(R10), usual);
    p.jumpIf(receiver, Test.EQUAL, Word.of(R10), usual);

    HexFormat hex = HexFormat.of();
    byte[] loop = hex.parseHex(LOOP.replace("%s", hex.toHexDigits((byte) (2 * rows))));
    Word code = p.buffer(loop.length);
    for (int at = 0; at < loop.length; at++) {
      p.store(code, at, Word.of(loop[at]), 1);
    }
    long offsetOf = Libjvm.symbol(Unexported.CI_METHOD_DATA_OFFSET_OF_SLOT);
    Word row = p.call(offsetOf, p.argument(2), p.argument(3), Word.of(FIRST_ROW));
    fillIn(p, p.add(code, COMPARE), receiver, profile, row);
    fillIn(p, p.add(code, COUNT), Word.ZERO, profile, p.add(row, Long.BYTES));
    fillIn(p, p.add(code, CLAIM), receiver, profile, row);
    fillIn(p, p.add(code, TEST_EMPTY), Word.ZERO, profile, row);

    Word masm = p.load(p.argument(0), 0);
    long emit = Libjvm.symbol(Unexported.ASSEMBLER_EMIT_DATA);
    for (int at = 0; at < loop.length; at += Integer.BYTES) {
      if (at == CLAIM) {
        p.call(Unexported.ASSEMBLER_JMP, masm, p.argument(5), /* long */ Word.ZERO);
      }
      p.call(emit, masm, p.load(code, at, 4), /* no relocation */ Word.ZERO, Word.ZERO);
    }
    p.give(Word.ZERO);
    p.mark(usual);
    p.passTo(Detours.callee(Hook.ROWS_OF_C1));
    return p.finish();
  }

  /** Such an instruction has a prefix, an opcode, a byte for each operand, and a distance. */
  private static void fillIn(Procedure p, Word at, Word register, Word base, Word distance) {
    Word prefix = p.or(p.shift(p.and(register, 8), -1), p.shift(base, -3));
    Word operands = p.or(p.shift(p.and(register, 7), 19), p.shift(p.and(base, 7), 24));
    p.store(at, 0, p.or(p.load(at, 0, 4), p.or(prefix, operands)), 4);
    p.store(at, 4, distance, 4);
  }
}
