package fleetwarm.hotspot.vm;

/** The instructions of a linked method, whose operands index the VM's own tables. */
final class Bytecode {
  static final int LDC = 18;
  static final int LDC_W = 19;
  static final int LDC2_W = 20;
  static final int IINC = 132;
  static final int TABLESWITCH = 170;
  static final int LOOKUPSWITCH = 171;
  static final int GETSTATIC = 178;
  static final int PUTFIELD = 181;
  static final int INVOKEVIRTUAL = 182;
  static final int INVOKEINTERFACE = 185;
  static final int INVOKEDYNAMIC = 186;
  static final int NEW = 187;
  static final int ANEWARRAY = 189;
  static final int CHECKCAST = 192;
  static final int INSTANCEOF = 193;
  static final int WIDE = 196;
  static final int MULTIANEWARRAY = 197;

  /** The length of each instruction, twenty opcodes to a line; 0 where it varies. */
  private static final String LENGTHS =
      "11111111111111112323"
          + "32222211111111111111"
          + "11111111111111222221"
          + "11111111111111111111"
          + "11111111111111111111"
          + "11111111111111111111"
          + "11111111111131111111"
          + "11111111111113333333"
          + "33333333320011111133"
          + "33333553231133110433"
          + "55";

  private final byte[] bytes;

  Bytecode(byte[] bytes) {
    this.bytes = bytes;
  }

  int length() {
    return bytes.length;
  }

  int u1(int at) {
    return bytes[at] & 0xFF;
  }

  /** Where the instruction after the one at {@code at} starts. */
  int next(int at) {
    int table = (at + 4) & ~3;
    return switch (u1(at)) {
      case TABLESWITCH -> table + 12 + 4 * (s4(table + 8) - s4(table + 4) + 1);
      case LOOKUPSWITCH -> table + 8 + 8 * s4(table + 4);
      case WIDE -> at + (u1(at + 1) == IINC ? 6 : 4);
      default -> at + LENGTHS.charAt(u1(at)) - '0';
    };
  }

  /** The opcode at an offset, or -1 if no instruction starts there. */
  int opcodeAt(int wanted) {
    int at = 0;
    while (at < wanted && at < bytes.length) {
      at = next(at);
    }
    return at == wanted && at < bytes.length ? u1(at) : -1;
  }

  /** The operand of an instruction that refers to the constant pool. */
  int operand(int at) {
    return switch (u1(at)) {
      case LDC -> u1(at + 1);
      case INVOKEDYNAMIC -> s4(at + 1);
      default -> u1(at + 1) << 8 | u1(at + 2);
    };
  }

  /** The entry of the constant pool that an instruction refers to, or 0. */
  int poolIndex(int at, VmPool pool) {
    int opcode = u1(at);
    if (opcode >= GETSTATIC && opcode <= PUTFIELD) {
      return Natives.poolIndexOfField(pool.address, operand(at));
    }
    if (opcode >= INVOKEVIRTUAL && opcode <= INVOKEINTERFACE) {
      return Natives.poolIndexOfMethod(pool.address, operand(at));
    }
    return switch (opcode) {
      case INVOKEDYNAMIC -> Natives.poolIndexOfDynamic(pool.address, operand(at), false);
      case LDC, LDC_W, LDC2_W, NEW, ANEWARRAY, CHECKCAST, INSTANCEOF, MULTIANEWARRAY -> operand(at);
      default -> 0;
    };
  }

  /** The digest of the instructions, with what each operand means in place of its number. */
  long digest(VmPool pool) {
    long digest = bytes.length;
    for (int at = 0, end; at < bytes.length; at = end) {
      end = next(at);
      digest = Digest.mix(digest, u1(at));
      int index = poolIndex(at, pool);
      int rest = at + 1;
      if (index != 0) {
        digest = Digest.mix(digest, pool.digestAt(index));
        rest = u1(at) == MULTIANEWARRAY ? at + 3 : end;
      }
      for (; rest < end; rest++) {
        digest = Digest.mix(digest, bytes[rest]);
      }
    }
    return digest;
  }

  private int s4(int at) {
    return u1(at) << 24 | u1(at + 1) << 16 | u1(at + 2) << 8 | u1(at + 3);
  }
}
