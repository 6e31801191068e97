package fleetwarm.runtime.model;

import static org.objectweb.asm.Opcodes.*;

import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/** Says what an instruction could not do and what was null, in the stock JVM's words (JEP 358). */
final class NullMessage {
  private static final int MAX_NESTING = 5;
  private static final String[] ELEMENTS = {
    "int", "long", "float", "double", "object", "byte/boolean", "char", "short"
  };

  private final Routine routine;
  private final int[] instructions;
  private final ConstantPool pool;
  private final Origins origins;

  private NullMessage(Routine routine, int pc) {
    this.routine = routine;
    instructions = routine.body().instructions;
    pool = routine.module.pool();
    origins = new Origins(routine.body(), pool, pc);
  }

  static String at(Routine routine, int pc) {
    NullMessage message = new NullMessage(routine, pc);
    return "Cannot " + message.action(pc) + message.reason(pc);
  }

  private String action(int pc) {
    int opcode = opcode(pc);
    return switch (opcode) {
      case ARRAYLENGTH -> "read the array length";
      case ATHROW -> "throw exception";
      case MONITORENTER -> "enter synchronized block";
      case MONITOREXIT -> "exit synchronized block";
      case GETFIELD -> "read field \"" + pool.memberName(operand(pc)) + "\"";
      case PUTFIELD -> "assign field \"" + pool.memberName(operand(pc)) + "\"";
      case INVOKEVIRTUAL -> "invoke \"" + method(operand(pc)) + "\"";
      default ->
          opcode < IASTORE
              ? "load from " + ELEMENTS[opcode - IALOAD] + " array"
              : "store to " + ELEMENTS[opcode - IASTORE] + " array";
    };
  }

  private String reason(int pc) {
    int origin = origins.of(pc, Operands.of(opcode(pc), operand(pc), pool).popped() - 1);
    String value = expression(origin, MAX_NESTING);
    if (value == null) {
      return "";
    }
    boolean call = opcode(origin) >= INVOKEVIRTUAL;
    return " because " + (call ? "the return value of \"" : "\"") + value + "\" is null";
  }

  private @Nullable String expression(int pc, int nesting) {
    if (pc == Origins.UNKNOWN || nesting == 0) {
      return null;
    }
    int operand = operand(pc);
    return switch (opcode(pc)) {
      case ACONST_NULL -> "null";
      case SIPUSH -> Integer.toString(operand);
      case ILOAD, ALOAD -> local(pc, operand);
      case IALOAD, AALOAD ->
          Objects.requireNonNullElse(expression(origins.of(pc, 1), nesting - 1), "<array>")
              + "["
              + Objects.requireNonNullElse(expression(origins.of(pc, 0), nesting), "...")
              + "]";
      case GETSTATIC -> member(operand);
      case GETFIELD -> {
        String holder = expression(origins.of(pc, 0), nesting - 1);
        yield (holder == null ? "" : holder + ".") + pool.memberName(operand);
      }
      case INVOKEVIRTUAL, INVOKESPECIAL, INVOKESTATIC ->
          pool.isSite(operand) ? null : method(operand);
      default -> null;
    };
  }

  private String local(int pc, int slot) {
    String name = routine.localName(pc, slot);
    if (name != null) {
      return name;
    }
    if (slot >= routine.argumentSlots || origins.mayBeWritten(pc, slot)) {
      return "<local" + slot + ">";
    }
    String kinds = routine.parameterKinds();
    int number = routine.isStatic() ? 0 : -1;
    for (int i = 0, first = 0; first <= slot; number++) {
      first += Kinds.slots(kinds.charAt(i++));
    }
    return number == 0 ? "this" : "<parameter" + number + ">";
  }

  private String method(int index) {
    StringJoiner text = new StringJoiner(", ", member(index) + "(", ")");
    for (Type parameter : Type.getArgumentTypes(pool.descriptor(index))) {
      String name = parameter.getClassName();
      // HotSpot goes by the prefix here, and so shortens StringBuilder too.
      boolean known = name.startsWith("java.lang.Object") || name.startsWith("java.lang.String");
      text.add(known ? name.substring("java.lang.".length()) : name);
    }
    return text.toString();
  }

  private String member(int index) {
    String owner = pool.className(pool.ownerIndex(index));
    boolean known = owner.equals("java/lang/Object") || owner.equals("java/lang/String");
    return (known ? owner.substring("java/lang/".length()) : owner.replace('/', '.'))
        + "."
        + pool.memberName(index);
  }

  private int opcode(int pc) {
    return Body.opcode(instructions[pc]);
  }

  private int operand(int pc) {
    return Body.operand(instructions[pc]);
  }
}
