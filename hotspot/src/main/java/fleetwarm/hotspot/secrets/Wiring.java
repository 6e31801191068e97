package fleetwarm.hotspot.secrets;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The instructions with which a weaver joins its advice to one method. They hand over the method's
 * values and its own names, skip it, and report what the advice has thrown. None computes anything,
 * or has a literal other than those names, a variable's first value and a place among the
 * arguments.
 */
final class Wiring {
  /** The package in which OpenTelemetry's agent generates the classes for its added fields. */
  private static final String VIRTUAL_FIELDS = "io/opentelemetry/javaagent/bootstrap/field/";

  /** How the classes begin through which agents reach their added fields and report failures. */
  private static final List<String> HELPERS =
      List.of(
          VIRTUAL_FIELDS,
          "io/opentelemetry/javaagent/bootstrap/ExceptionLogger",
          "io/opentelemetry/javaagent/shaded/instrumentation/api/internal/cache/Cache",
          "datadog/slf4j/Logger",
          "datadog/trace/bootstrap/BoxedContextStores",
          "datadog/trace/bootstrap/ExceptionLogger",
          "datadog/trace/bootstrap/FieldBackedContextStores",
          "datadog/trace/bootstrap/InstrumentationErrors",
          "datadog/trace/bootstrap/blocking/BlockingExceptionHandler");

  /** How the methods begin that agents add to a class together with a field. */
  private static final List<String> ACCESSORS =
      List.of(
          "$get$__dd_instrument$",
          "$put$__dd_instrument$",
          "__get__opentelemetryVirtualField$",
          "__set__opentelemetryVirtualField$");

  private static final Set<String> BOXES =
      Set.of("Boolean", "Byte", "Character", "Short", "Integer", "Long", "Float", "Double");

  private static final Set<String> DESCRIBERS =
      Set.of(
          "java/lang/Class.getMethod",
          "java/lang/Class.getConstructor",
          "java/lang/Class.getDeclaredMethod",
          "java/lang/Class.getDeclaredConstructor",
          "java/lang/String.concat");

  private static final String FAILURE = "Failed to handle exception in instrumentation for ";
  private static final String JAVA_LANG = "java/lang/";

  private final Provenance provenance;
  private final Class<?> type;
  private final MethodNode method;
  private final Wording wording;

  Wiring(Provenance provenance, Class<?> type, MethodNode method, Wording wording) {
    this.provenance = provenance;
    this.type = type;
    this.method = method;
    this.wording = wording;
  }

  /** Tells whether an agent has added the method to reach a field that it has added too. */
  static boolean isAccessor(Class<?> type, String method) {
    return startsWithOneOf(ACCESSORS, method)
        || Type.getInternalName(type).startsWith(VIRTUAL_FIELDS);
  }

  /** Tells whether a weaver replaces this instruction of its advice with wiring. */
  static boolean standsForWiring(AbstractInsnNode step) {
    return step instanceof VarInsnNode
        || (step instanceof MethodInsnNode call
            && call.getOpcode() == Opcodes.INVOKESTATIC
            && (call.owner.endsWith("/InstrumentationContext")
                || call.owner.endsWith("/VirtualField")));
  }

  /** Tells whether a text is what agents log if their advice in a class throws. */
  static boolean reportsFailureIn(String className, String text) {
    return text.equals(FAILURE + className) || text.equals(FAILURE + className + " - ");
  }

  boolean has(AbstractInsnNode step) {
    int opcode = step.getOpcode();
    return switch (opcode) {
      case Opcodes.ACONST_NULL,
          Opcodes.IFNULL,
          Opcodes.IFNONNULL,
          Opcodes.IFEQ,
          Opcodes.IFNE,
          Opcodes.ATHROW,
          Opcodes.AALOAD,
          Opcodes.AASTORE ->
          true;
      case Opcodes.CHECKCAST, Opcodes.ANEWARRAY -> wording.knows(step);
      case Opcodes.INSTANCEOF ->
          startsWithOneOf(HELPERS, ((TypeInsnNode) step).desc) && wording.knows(step);
      case Opcodes.LCONST_0, Opcodes.FCONST_0, Opcodes.DCONST_0 -> isStored(step);
      case Opcodes.ICONST_0 -> isStored(step) || isPlace(step, 0);
      case Opcodes.ICONST_1,
          Opcodes.ICONST_2,
          Opcodes.ICONST_3,
          Opcodes.ICONST_4,
          Opcodes.ICONST_5 ->
          isPlace(step, opcode - Opcodes.ICONST_0);
      case Opcodes.BIPUSH, Opcodes.SIPUSH -> isPlace(step, ((IntInsnNode) step).operand);
      case Opcodes.LDC ->
          ((LdcInsnNode) step).cst instanceof String text
              ? namesItsPlace(text)
              : ((LdcInsnNode) step).cst instanceof Type named
                  && isOwn(named)
                  && wording.knows(step);
      default ->
          step instanceof VarInsnNode
              || (opcode >= Opcodes.POP && opcode <= Opcodes.SWAP)
              || (usesMemberForWiring(step) && wording.knows(step));
    };
  }

  private boolean usesMemberForWiring(AbstractInsnNode step) {
    if (step instanceof FieldInsnNode field) {
      return startsWithOneOf(HELPERS, field.owner)
          || (wording.isSelfOrSupertype(field.owner)
              && (isAccessor(type, method.name) || provenance.advice().mentions(field.name)))
          || (isBox(field.owner) && field.name.equals("TYPE"));
    }
    return step instanceof MethodInsnNode call
        && (startsWithOneOf(HELPERS, call.owner)
            || DESCRIBERS.contains(call.owner + "." + call.name)
            || (isBox(call.owner) && (call.name.equals("valueOf") || call.name.endsWith("Value"))));
  }

  /** Tells whether a class is the method's own, one in its signature, or a helper. */
  private boolean isOwn(Type named) {
    return named.equals(Type.getType(type))
        || method.desc.contains(named.getDescriptor())
        || startsWithOneOf(HELPERS, named.getInternalName());
  }

  private static boolean isStored(AbstractInsnNode value) {
    AbstractInsnNode next = value.getNext();
    if (next instanceof JumpInsnNode jump && jump.getOpcode() == Opcodes.GOTO) {
      next = jump.label;
    }
    while (next instanceof LabelNode) {
      next = next.getNext();
    }
    return next instanceof VarInsnNode && next.getOpcode() >= Opcodes.ISTORE;
  }

  /** A place in an array of the arguments, its length, or the number of an added field. */
  private boolean isPlace(AbstractInsnNode step, int number) {
    AbstractInsnNode next = step.getNext();
    if (next instanceof MethodInsnNode call && call.name.equals("getContextStore")) {
      return startsWithOneOf(HELPERS, call.owner);
    }
    return number >= 0
        && number <= Type.getArgumentTypes(method.desc).length + 1
        && (is(next, Opcodes.ANEWARRAY) || is(next, Opcodes.AALOAD) || fillsArray(step));
  }

  /**
   * Tells whether an instruction gives the index of the next element that an array is filled with.
   */
  private static boolean fillsArray(AbstractInsnNode step) {
    AbstractInsnNode copy = step.getPrevious();
    return copy != null
        && is(copy, Opcodes.DUP)
        && (is(copy.getPrevious(), Opcodes.AASTORE) || is(copy.getPrevious(), Opcodes.ANEWARRAY));
  }

  private boolean namesItsPlace(String text) {
    return text.equals(method.name)
        || text.equals(method.desc)
        || text.equals(type.getName())
        || reportsFailureIn(type.getName(), text)
        || (Advice.isCopiedFrom(text + ".class")
            && provenance.isAgentClass(text.replace('.', '/')));
  }

  private static boolean is(@Nullable AbstractInsnNode step, int opcode) {
    return step != null && step.getOpcode() == opcode;
  }

  private static boolean isBox(String name) {
    return name.startsWith(JAVA_LANG) && BOXES.contains(name.substring(JAVA_LANG.length()));
  }

  private static boolean startsWithOneOf(List<String> beginnings, String name) {
    for (String beginning : beginnings) {
      if (name.startsWith(beginning)) {
        return true;
      }
    }
    return false;
  }
}
