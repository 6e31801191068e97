package fleetwarm.hotspot.packaging;

import static java.nio.charset.StandardCharsets.US_ASCII;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;

/** Writes the code that steps over one instruction of x86-64. */
final class Instructions {
  /**
   * What follows each opcode of one byte, and then each of two. A dot is nothing, m an operand, b a
   * byte, and z four bytes or two. A capital has an operand before those, and v may have eight. The
   * others are a prefix (p), an escape (E, X, Y, V), and a group where only {@code test} has a
   * number (t, T). An instruction with ! enters the kernel, is invalid, or is too rare to know.
   */
  static final byte[] FORMS =
      ("mmmmbz!!mmmmbz!E"
              + "mmmmbz!!mmmmbz!!"
              + "mmmmbzp!mmmmbzp!"
              + "mmmmbzp!mmmmbzp!"
              + "pppppppppppppppp"
              + "................"
              + "!!VmppppzZbB...."
              + "bbbbbbbbbbbbbbbb"
              + "BZ!Bmmmmmmmmmmm!"
              + "..........!....."
              + "!!!!....bz......"
              + "bbbbbbbbvvvvvvvv"
              + "BB!.VVBZ!.!..!!."
              + "mmmm!!!.mmmmmmmm"
              + "bbbbbbbbzz!b...."
              + "p.pp..tT......mm"
              + "mmmm!!!!!!!.!m!!"
              + "mmmmmmmmmmmmmmmm"
              + "!!!!!!!!mmmmmmmm"
              + "....!!!!X!Y!!!!!"
              + "mmmmmmmmmmmmmmmm"
              + "mmmmmmmmmmmmmmmm"
              + "mmmmmmmmmmmmmmmm"
              + "BBBBmmm.!!!!mmmm"
              + "zzzzzzzzzzzzzzzz"
              + "mmmmmmmmmmmmmmmm"
              + "...mBm!!..!mBmmm"
              + "mmmmmmmmmmBmmmmm"
              + "mmBmBBBm........"
              + "mmmmmmmmmmmmmmmm"
              + "mmmmmmmmmmmmmmmm"
              + "mmmmmmmmmmmmmmmm")
          .getBytes(US_ASCII);

  private static final int SECOND_MAP = 256;
  private static final int SHORT_OPERANDS = 0x66;
  private static final int WIDE_OPERANDS = 0x48;
  private static final int SHORT_VEX = 0xC5;
  private static final int LONG_VEX = 0xC4;

  private final Procedure p = new Procedure();
  private final Word at = p.argument(0);
  private final Word forms = p.argument(1);
  private final Word numberBytes = p.variable(Word.of(4));
  private final Word opcode = p.variable(Word.ZERO);
  private final Word form = p.variable(Word.ZERO);
  private final Label unknown = p.label();

  /** {@code (instruction, FORMS)}: gives the address behind it, or 0 for one with a "!". */
  Procedure write() {
    Word isWide = readOpcode();
    Label nothing = p.label();
    Label oneByte = p.label();
    Label number = p.label();
    Label widest = p.label();
    jumpIfForm('!', unknown);
    jumpIfForm('.', nothing);
    jumpIfForm('b', oneByte);
    jumpIfForm('z', number);
    jumpIfForm('v', widest);
    Word operand = skipOperand();
    jumpIfForm('m', nothing);
    jumpIfForm('B', oneByte);
    jumpIfForm('Z', number);
    p.jumpUnlessZero(p.and(operand, 0x30), nothing);
    jumpIfForm('t', oneByte);
    p.jump(number);
    p.mark(widest);
    p.jumpIfZero(isWide, number);
    p.give(p.add(at, Long.BYTES));
    p.mark(number);
    p.give(p.add(at, numberBytes));
    p.mark(oneByte);
    p.give(p.add(at, 1));
    p.mark(nothing);
    p.give(at);
    p.mark(unknown);
    p.give(Word.ZERO);
    return p;
  }

  /** Leaves its form, and gives whether a prefix has made it wide. */
  private Word readOpcode() {
    Label opcodeIsRead = p.label();
    Label notShort = p.label();
    Label second = p.label();
    Label third = p.label();
    Label fourth = p.label();
    Label done = p.label();
    Word isWide = p.variable(Word.ZERO);
    Label prefix = p.here();
    lookUp(0);
    p.jumpIf(form, Test.UNEQUAL, Word.of('p'), opcodeIsRead);
    p.jumpIf(opcode, Test.UNEQUAL, Word.of(SHORT_OPERANDS), notShort);
    p.set(numberBytes, Word.of(2));
    p.mark(notShort);
    p.jumpIf(p.and(opcode, 0xF8), Test.UNEQUAL, Word.of(WIDE_OPERANDS), prefix);
    p.set(isWide, Word.ONE);
    p.set(numberBytes, Word.of(4));
    p.jump(prefix);

    p.mark(opcodeIsRead);
    jumpIfForm('E', second);
    p.jumpIf(form, Test.UNEQUAL, Word.of('V'), done);
    Word map = p.and(take(), 0xF);
    p.jumpIf(opcode, Test.EQUAL, Word.of(SHORT_VEX), second);
    Label byMap = p.label();
    take();
    p.jumpIf(opcode, Test.EQUAL, Word.of(LONG_VEX), byMap);
    take();
    p.mark(byMap);
    p.jumpIf(map, Test.EQUAL, Word.of(2), third);
    p.jumpIf(map, Test.EQUAL, Word.of(3), fourth);
    p.jumpIf(map, Test.UNEQUAL, Word.ONE, unknown);
    p.mark(second);
    lookUp(SECOND_MAP);
    jumpIfForm('Y', fourth);
    p.jumpIf(form, Test.UNEQUAL, Word.of('X'), done);
    p.mark(third);
    take();
    p.set(form, Word.of('m'));
    p.jump(done);
    p.mark(fourth);
    take();
    p.set(form, Word.of('B'));
    p.mark(done);
    return isWide;
  }

  /** Gives its first byte, which says whether an index and a distance follow. */
  private Word skipOperand() {
    Label noIndex = p.label();
    Label far = p.label();
    Label done = p.label();
    Word first = take();
    Word mode = p.shift(first, -6);
    Word base = p.and(first, 7);
    p.jumpIf(mode, Test.EQUAL, Word.of(3), done);
    p.jumpIf(base, Test.UNEQUAL, Word.of(4), noIndex);
    p.set(base, p.and(take(), 7));
    p.mark(noIndex);
    p.jumpIf(mode, Test.EQUAL, Word.of(2), far);
    p.set(at, p.add(at, mode));
    p.jumpUnlessZero(mode, done);
    p.jumpIf(base, Test.UNEQUAL, Word.of(5), done);
    p.mark(far);
    p.set(at, p.add(at, Integer.BYTES));
    p.mark(done);
    return first;
  }

  private void lookUp(int map) {
    p.set(opcode, take());
    p.set(form, p.load(p.add(forms, opcode), map, 1));
  }

  private Word take() {
    p.set(at, p.add(at, 1));
    return p.load(at, -1, 1);
  }

  private void jumpIfForm(char wanted, Label target) {
    p.jumpIf(form, Test.EQUAL, Word.of(wanted), target);
  }
}
