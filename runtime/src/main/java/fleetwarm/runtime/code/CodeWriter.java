package fleetwarm.runtime.code;

import fleetwarm.codec.ByteWriter;
import java.util.Objects;
import java.util.zip.CRC32;

/**
 * Writes {@link Code} as bytes, behind their checksum. Frame states and jump targets are written as
 * differences, and a symbol leaves out its module if the one before has the same.
 */
public final class CodeWriter {
  private CodeWriter() {}

  public static byte[] write(Code code) {
    ByteWriter out = new ByteWriter();
    out.signed(code.loopPc()).unsigned(code.depth()).unsigned(code.registers());
    out.unsigned(code.firstConstant()).unsigned(code.constants().length);
    for (long constant : code.constants()) {
      out.signed(constant);
    }
    out.unsigned(code.preloaded());
    symbols(code.symbols(), out);
    states(code.states(), out);
    out.unsigned(code.words().length).unsigned(code.tables().length);
    for (JumpTable table : code.tables()) {
      table(table, out);
    }
    words(code.words(), out);
    byte[] body = out.toByteArray();
    return new ByteWriter().unsigned(checksum(body)).raw(body).toByteArray();
  }

  static long checksum(byte[] body) {
    CRC32 crc = new CRC32();
    crc.update(body, 0, body.length);
    return crc.getValue();
  }

  private static void symbols(Symbol[] symbols, ByteWriter out) {
    out.unsigned(symbols.length);
    String module = "";
    for (Symbol symbol : symbols) {
      out.u8(symbol.kind().ordinal());
      if (symbol.kind() != Symbol.Kind.NULL) {
        out.string(symbol.module().equals(module) ? "" : symbol.module());
        module = symbol.module();
      }
      switch (symbol.kind()) {
        case NULL, MODULE -> {}
        case FIELD, STATIC_VALUE -> out.string(symbol.name());
        case ROUTINE -> out.string(symbol.name()).string(symbol.descriptor());
        case LITERAL, SITE -> out.unsigned(symbol.index());
      }
    }
  }

  private static void states(FrameState[] states, ByteWriter out) {
    out.unsigned(states.length);
    for (int i = 0; i < states.length; i++) {
      FrameState state = states[i];
      out.unsigned(state.caller() < 0 ? 0 : i - state.caller());
      out.unsigned(state.routine()).unsigned(state.pc()).unsigned(state.sp());
      out.unsigned(state.values().length);
      for (int value : state.values()) {
        out.unsigned(FrameState.slot(value)).unsigned(value & 0xFFFF);
      }
    }
  }

  private static void table(JumpTable table, ByteWriter out) {
    out.unsigned(table.keys().length);
    long key = 0;
    for (int next : table.keys()) {
      out.signed(next - key);
      key = next;
    }
    int target = 0;
    for (int next : table.targets()) {
      out.signed(next - target);
      target = next;
    }
  }

  private static void words(long[] words, ByteWriter out) {
    int state = 0;
    for (int pc = 0; pc < words.length; pc++) {
      out.u8(Op.opcode(words[pc]));
      String shape = Objects.requireNonNull(Op.shape(Op.opcode(words[pc])));
      for (int position = 0; position < shape.length(); position++) {
        int operand = Op.operand(words[pc], position);
        switch (shape.charAt(position)) {
          case '-' -> {}
          case 'T' -> out.signed(operand - pc);
          case 'S' -> {
            out.signed(operand - state);
            state = operand;
          }
          default -> out.unsigned(operand);
        }
      }
    }
  }
}
