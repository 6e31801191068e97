package fleetwarm.runtime.code;

import java.lang.reflect.Field;
import java.util.Locale;
import java.util.Objects;
import java.util.StringJoiner;
import org.objectweb.asm.Opcodes;

/**
 * Shows optimized code to a person. Registers are p0 and r0 onwards, a result comes first, and
 * preloaded constants appear as their values.
 */
public final class CodePrinter {
  private final Code code;

  private CodePrinter(Code code) {
    this.code = code;
  }

  public static String print(Code code) {
    return new CodePrinter(code).text();
  }

  private String text() {
    StringBuilder out = new StringBuilder();
    for (int pc = 0; pc < code.words().length; pc++) {
      out.append(
          String.format(Locale.ROOT, "%4d  %s", pc, instruction(code.words()[pc])).stripTrailing());
      out.append('\n');
    }
    for (int i = 0; i < code.states().length; i++) {
      out.append("  s").append(i).append(": ").append(state(code.states()[i])).append('\n');
    }
    return out.toString();
  }

  private String instruction(long word) {
    String shape = Objects.requireNonNull(Op.shape(Op.opcode(word)));
    StringJoiner operands = new StringJoiner(", ", mnemonic(Op.opcode(word)) + " ", "");
    for (int position = 0; position < shape.length(); position++) {
      int operand = Op.operand(word, position);
      switch (shape.charAt(position)) {
        case '-' -> {}
        case 'P' -> operands.add(isReferenceResult(word, position) ? "r" + operand : prim(operand));
        case 'R' -> operands.add("r" + operand);
        case 'N' -> operands.add("#" + operand);
        case 'S' -> operands.add("s" + operand);
        case 'T' -> operands.add("-> " + operand);
        case 'J' -> operands.add(table(code.tables()[operand]));
        default -> operands.add(code.symbols()[operand].toString());
      }
    }
    return operands.toString();
  }

  private boolean isReferenceResult(long word, int position) {
    if (position != 0 || (Op.opcode(word) != Op.CALL && Op.opcode(word) != Op.CALL_VIRTUAL)) {
      return false;
    }
    String descriptor = code.symbols()[Op.b(word)].descriptor();
    return descriptor.isEmpty() || descriptor.endsWith(";") || descriptor.contains(")[");
  }

  private String prim(int register) {
    int constant = register - code.firstConstant();
    return constant >= 0 && constant < code.preloaded()
        ? Long.toString(code.constants()[constant])
        : "p" + register;
  }

  private static String table(JumpTable table) {
    StringJoiner cases = new StringJoiner(", ", "{", "}");
    for (int i = 0; i < table.targets().length; i++) {
      cases.add(
          (i < table.keys().length ? Integer.toString(table.keys()[i]) : "else")
              + " -> "
              + table.targets()[i]);
    }
    return cases.toString();
  }

  private String state(FrameState state) {
    StringJoiner slots = new StringJoiner(", ", " [", "]");
    for (int value : state.values()) {
      int index = FrameState.index(value);
      slots.add(
          FrameState.slot(value)
              + "="
              + switch (FrameState.source(value)) {
                case FrameState.PRIM_REGISTER -> "p" + index;
                case FrameState.REF_REGISTER -> "r" + index;
                case FrameState.CONSTANT -> Long.toString(code.constants()[index]);
                default -> code.symbols()[index].toString();
              });
    }
    String caller = state.caller() < 0 ? "" : " in s" + state.caller();
    return code.symbols()[state.routine()] + " at " + state.pc() + slots + caller;
  }

  /** Takes the name of the constant that defines an opcode. ASM lists its opcodes last. */
  private static String mnemonic(int opcode) {
    String name = "?";
    for (Field field : (opcode < Opcodes.IALOAD ? Op.class : Opcodes.class).getFields()) {
      try {
        if (field.get(null) instanceof Integer value && value == opcode) {
          name = field.getName();
        }
      } catch (IllegalAccessException e) {
        throw new LinkageError("a public constant cannot be read", e);
      }
    }
    return name.toLowerCase(Locale.ROOT);
  }
}
