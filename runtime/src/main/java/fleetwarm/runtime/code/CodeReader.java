package fleetwarm.runtime.code;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;

/**
 * Reads what {@link CodeWriter} wrote. It throws {@link MalformedException} unless the checksum is
 * right and every register, symbol, frame state and jump target exists and is of the right sort.
 */
public final class CodeReader {
  private static final Symbol.Kind[] KINDS = Symbol.Kind.values();

  private final ByteReader in;
  private int registers;
  private long[] constants = {};
  private Symbol[] symbols = {};
  private FrameState[] states = {};
  private JumpTable[] tables = {};

  private CodeReader(ByteReader in) {
    this.in = in;
  }

  /** Reads all that is left of {@code bytes}. */
  public static Code read(ByteReader bytes) {
    long checksum = bytes.unsigned();
    byte[] body = bytes.raw(bytes.remaining());
    require(checksum == CodeWriter.checksum(body), "its checksum is wrong");
    return new CodeReader(new ByteReader(body)).code();
  }

  private Code code() {
    int loopPc = inRange(in.signed() + 1, 1 << 16) - 1;
    int depth = in.below(Op.OPERAND_LIMIT);
    registers = in.below(Op.OPERAND_LIMIT + 1);
    int firstConstant = in.below(registers);
    constants = new long[in.count()];
    for (int i = 0; i < constants.length; i++) {
      constants[i] = in.signed();
    }
    int preloaded = in.below(Math.min(constants.length, registers - firstConstant) + 1);
    readSymbols();
    states = new FrameState[in.count()];
    for (int i = 0; i < states.length; i++) {
      states[i] = state(i);
    }
    long[] words = new long[inRange(in.count(), Op.WIDE_LIMIT)];
    tables = new JumpTable[in.count()];
    for (int i = 0; i < tables.length; i++) {
      tables[i] = table(words.length);
    }
    readWords(words);
    in.expectEnd();
    return new Code(
        loopPc,
        depth,
        registers,
        firstConstant,
        preloaded,
        constants,
        symbols,
        tables,
        states,
        words);
  }

  private void readSymbols() {
    symbols = new Symbol[in.count()];
    String module = "";
    for (int i = 0; i < symbols.length; i++) {
      Symbol.Kind kind = KINDS[in.below(KINDS.length)];
      if (kind != Symbol.Kind.NULL) {
        String next = in.string();
        module = next.isEmpty() ? module : next;
      }
      symbols[i] =
          switch (kind) {
            case NULL, MODULE -> new Symbol(kind, module, "", "", 0);
            case FIELD, STATIC_VALUE -> new Symbol(kind, module, in.string(), "", 0);
            case ROUTINE -> new Symbol(kind, module, in.string(), in.string(), 0);
            case LITERAL, SITE -> new Symbol(kind, module, "", "", in.below(1 << 16));
          };
    }
  }

  private FrameState state(int index) {
    int back = in.below(index + 1);
    int routine = symbol('X');
    int pc = in.below(1 << 16);
    int sp = in.below(FrameState.LIMIT);
    int[] values = new int[in.count()];
    for (int i = 0; i < values.length; i++) {
      values[i] = in.below(sp) << 16 | in.below(1 << 16);
      int source = FrameState.source(values[i]);
      int limit =
          source == FrameState.CONSTANT
              ? constants.length
              : source == FrameState.LINK ? symbols.length : registers;
      inRange(FrameState.index(values[i]), limit);
    }
    return new FrameState(back == 0 ? -1 : index - back, routine, pc, sp, values);
  }

  private JumpTable table(int length) {
    int[] keys = new int[in.count()];
    long key = 0;
    for (int i = 0; i < keys.length; i++) {
      key += in.signed();
      keys[i] = (int) key;
    }
    int[] targets = new int[keys.length + 1];
    int target = 0;
    for (int i = 0; i < targets.length; i++) {
      target = inRange(target + in.signed(), length);
      targets[i] = target;
    }
    return new JumpTable(keys, targets);
  }

  private void readWords(long[] words) {
    int state = 0;
    int previous = 0;
    for (int pc = 0; pc < words.length; pc++) {
      int opcode = in.u8();
      String shape = Op.shape(opcode);
      if (shape == null) {
        throw new MalformedException("the code has the unknown opcode " + opcode);
      }
      require(
          (opcode == Op.NATIVE) == (previous == Op.APPLY || previous == Op.ASK),
          "a native is misplaced");
      int a = operand(shape.charAt(0));
      int b = operand(shape.charAt(1));
      int c = operand(shape.charAt(2));
      int d = 0;
      if (shape.charAt(3) == 'T') {
        d = inRange(pc + in.signed(), words.length);
      } else if (shape.charAt(3) == 'S') {
        // An instruction that cannot fail names state 0 even in code that has none.
        state = inRange(state + in.signed(), Math.max(1, states.length));
        d = state;
      }
      words[pc] = Op.word(opcode, a, b, c, d);
      previous = opcode;
    }
    require(Op.endsFlow(previous), "it runs past its end");
  }

  private int operand(char letter) {
    return switch (letter) {
      case '-' -> 0;
      case 'P', 'R' -> in.below(registers);
      case 'N' -> in.below(Op.OPERAND_LIMIT);
      case 'J' -> in.below(Math.min(tables.length, Op.OPERAND_LIMIT));
      default -> inRange(symbol(letter), Op.OPERAND_LIMIT);
    };
  }

  private int symbol(char letter) {
    int index = in.below(symbols.length);
    boolean fits =
        switch (symbols[index].kind()) {
          case NULL, STATIC_VALUE -> letter == 'O';
          case MODULE -> letter == 'M' || letter == 'O';
          case FIELD -> letter == 'F';
          case ROUTINE, SITE -> letter == 'X';
          case LITERAL -> letter == 'L';
        };
    require(fits, "a symbol is of the wrong kind");
    return index;
  }

  private static int inRange(long value, int limit) {
    require(value >= 0 && value < limit, "an index is out of range");
    return (int) value;
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new MalformedException("the code is malformed: " + otherwise);
    }
  }
}
