package fleetwarm.hotspot.secrets;

import static org.objectweb.asm.Opcodes.DCONST_0;
import static org.objectweb.asm.Opcodes.DCONST_1;
import static org.objectweb.asm.Opcodes.FCONST_0;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ICONST_M1;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.NEWARRAY;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds the numeric settings of a class, as in {@code LIMIT = Integer.getInteger("limit", 20)}. A
 * static has a default if its one assignment is a call whose last and only number is a literal. So
 * each static has at most one, and to say that it holds it tells as much as one branch.
 */
final class Defaults {
  private Defaults() {}

  /** The bits of each default, by the name of its static. */
  static Map<String, Long> of(ParsedClass file) {
    Map<String, Long> defaults = new HashMap<>();
    Member initializer = file.method("<clinit>", "()V");
    if (initializer == null) {
      return defaults;
    }
    Map<String, Boolean> assigned = new HashMap<>();
    for (AbstractInsnNode instruction : initializer.decode().instructions) {
      if (instruction instanceof FieldInsnNode store
          && store.getOpcode() == PUTSTATIC
          && store.owner.equals(file.name())) {
        Long bits = assigned.put(store.name, true) == null ? defaultOf(store) : null;
        if (bits == null) {
          defaults.remove(store.name);
        } else {
          defaults.put(store.name, bits);
        }
      }
    }
    return defaults;
  }

  /** A label is an instruction here, so no other path can lead between these. */
  private static @Nullable Long defaultOf(FieldInsnNode store) {
    AbstractInsnNode before = store.getPrevious();
    if (before instanceof MethodInsnNode unboxing
        && unboxing.owner.startsWith("java/lang/")
        && unboxing.name.endsWith("Value")
        && unboxing.desc.startsWith("()")) {
      before = before.getPrevious();
    }
    if (!(before instanceof MethodInsnNode call)) {
      return null;
    }
    Type[] parameters = Type.getArgumentTypes(call.desc);
    for (int i = 0; i < parameters.length - 1; i++) {
      if (parameters[i].getSort() < Type.ARRAY) {
        return null;
      }
    }
    return parameters.length > 0
            && parameters[parameters.length - 1].getDescriptor().equals(store.desc)
        ? bitsOf(numberOf(call.getPrevious()))
        : null;
  }

  private static @Nullable Object numberOf(@Nullable AbstractInsnNode instruction) {
    if (instruction instanceof LdcInsnNode literal) {
      return literal.cst;
    }
    int opcode = instruction == null ? NEWARRAY : instruction.getOpcode();
    if (instruction instanceof IntInsnNode small && opcode != NEWARRAY) {
      return small.operand;
    }
    if (opcode < ICONST_M1 || opcode > DCONST_1) {
      return null;
    }
    if (opcode >= DCONST_0) {
      return (double) (opcode - DCONST_0);
    }
    if (opcode >= FCONST_0) {
      return (float) (opcode - FCONST_0);
    }
    return opcode - (opcode >= LCONST_0 ? LCONST_0 : ICONST_0);
  }

  private static @Nullable Long bitsOf(@Nullable Object literal) {
    if (literal instanceof Double number) {
      return Double.doubleToRawLongBits(number);
    }
    if (literal instanceof Float number) {
      return (long) Float.floatToRawIntBits(number);
    }
    return literal instanceof Number number ? Long.valueOf(number.longValue()) : null;
  }
}
