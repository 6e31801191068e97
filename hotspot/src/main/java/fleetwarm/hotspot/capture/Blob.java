package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.util.Arrays;
import java.util.Objects;

/** A copy of a compiled method's header, constants and x86 code, to be read and changed. */
final class Blob {
  /** Which operand to look for, as HotSpot's relocations number them. */
  static final int DISPLACEMENT = 1;

  static final int CALL_DISTANCE = 2;
  static final int NARROW = 3;

  private static final long OPERAND = Libjvm.symbol(Unexported.ASSEMBLER_LOCATE_OPERAND);
  private static final long NEXT = Libjvm.symbol(Unexported.ASSEMBLER_LOCATE_NEXT_INSTRUCTION);
  private static final int LONGEST_INSTRUCTION = 16;
  private static final long SCRATCH = Raw.allocate(2 * LONGEST_INSTRUCTION);

  final byte[] bytes;
  final int constantsStart;
  final int codeStart;
  final int codeEnd;

  Blob(byte[] bytes) {
    this.bytes = bytes;
    constantsStart = i4(Header.CONSTANTS_OFFSET);
    codeStart = i4(Header.CODE_OFFSET);
    codeEnd = i4(Header.OBJECTS_OFFSET);
  }

  int u1(int at) {
    return bytes[at] & 0xFF;
  }

  int u2(int at) {
    return Raw.UNSAFE.getChar(bytes, checked(at, 2));
  }

  int i4(int at) {
    return Raw.UNSAFE.getInt(bytes, checked(at, 4));
  }

  long word(int at) {
    return Raw.UNSAFE.getLong(bytes, checked(at, 8));
  }

  void put2(int at, int value) {
    Raw.UNSAFE.putChar(bytes, checked(at, 2), (char) value);
  }

  void put4(int at, int value) {
    Raw.UNSAFE.putInt(bytes, checked(at, 4), value);
  }

  void putWord(int at, long value) {
    Raw.UNSAFE.putLong(bytes, checked(at, 8), value);
  }

  /** Tells whether these bytes move the 64 bits from two bytes on into a register. */
  boolean isWideMove(int at) {
    return (bytes[at] & 0xFE) == 0x48 && (bytes[at + 1] & 0xF8) == 0xB8 && at + 10 <= codeEnd;
  }

  /** For a wide move, whether it starts {@code mov r10, ADDRESS; call r10}. */
  boolean isFarCall(int at) {
    return at + 13 <= codeEnd && u2(at) == 0xBA49 && u2(at + 10) == 0xFF41 && u1(at + 12) == 0xD2;
  }

  boolean isCallOrJump(int at) {
    return u1(at) == 0xE8 || u1(at) == 0xE9 || (u1(at) == 0x0F && (bytes[at + 1] & 0xF0) == 0x80);
  }

  /** Where an instruction has an operand, by HotSpot's own decoder. */
  int operand(int at, int which) {
    return ask(OPERAND, at, which);
  }

  int next(int at) {
    return ask(NEXT, at, 0);
  }

  private int ask(long function, int at, int argument) {
    Raw.put(SCRATCH, Arrays.copyOfRange(bytes, at, at + LONGEST_INSTRUCTION));
    return at + (int) (Native.call(function, SCRATCH, argument, 0) - SCRATCH);
  }

  private long checked(int at, int length) {
    return Raw.BYTES + Objects.checkFromIndexSize(at, length, bytes.length);
  }
}
