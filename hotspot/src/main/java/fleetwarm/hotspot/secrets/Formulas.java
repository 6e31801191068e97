package fleetwarm.hotspot.secrets;

import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.ISUB;
import static org.objectweb.asm.Opcodes.L2I;
import static org.objectweb.asm.Opcodes.LDC;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Shows that no setting has a say in a static handle or offset. Each step back from the static must
 * have one source: a literal, one of the JDK's makers, another static final, or a static helper
 * whose own instructions pass the same test. Whatever else it meets gives null.
 */
final class Formulas {
  private static final String FINDER = "java/lang/invoke/MethodHandles$Lookup.find";

  /** What these give depends only on their operands, their caller and the VM's layouts. */
  private static final String[] MAKERS = {
    "java/lang/Class.get*Constructor",
    "java/lang/Class.get*Field",
    "java/lang/Class.get*Method",
    "java/lang/Integer.numberOf*Zeros",
    FINDER + "*",
    "java/lang/invoke/MethodHandles$Lookup.unreflect*",
    "java/lang/invoke/MethodHandles.*VarHandle",
    "java/lang/invoke/MethodHandles.lookup",
    "java/lang/invoke/MethodHandles.privateLookupIn",
    "java/lang/invoke/MethodHandles.publicLookup",
    "java/lang/invoke/MethodType.methodType",
    "java/lang/invoke/VarHandle.withInvoke*",
    "java/nio/ByteOrder.nativeOrder",
    "java/util/concurrent/atomic/Atomic*FieldUpdater.newUpdater",
    "jdk/internal/misc/Unsafe.*Offset",
    "jdk/internal/misc/Unsafe.arrayIndexScale",
    "sun/misc/Unsafe.*Offset",
    "sun/misc/Unsafe.arrayIndexScale"
  };

  /** For one static. These also end the search in a loop or a recursion. */
  private static final int MOST_STEPS = 400;

  private static final int MOST_DEPTH = 24;

  private final Provenance provenance;
  private final Map<Class<?>, Map<String, @Nullable Flow>> flows = new HashMap<>();
  private int steps;
  private int depth;

  /** One call of a method, with its arguments by the numbers of their variables. */
  private record Call(Flow flow, Map<Integer, Formula> arguments) {}

  Formulas(Provenance provenance) {
    this.provenance = provenance;
  }

  /** Of the value that an initializer takes from these sources. */
  @Nullable Formula of(Flow initializer, Set<AbstractInsnNode> sources) {
    steps = 0;
    return ofOneOf(new Call(initializer, Map.of()), sources);
  }

  private @Nullable Formula ofOneOf(Call in, Set<AbstractInsnNode> sources) {
    List<AbstractInsnNode> makers = new ArrayList<>();
    for (AbstractInsnNode source : sources) {
      if (source.getOpcode() != ACONST_NULL) {
        makers.add(source);
      }
    }
    if (makers.isEmpty() || ++steps > MOST_STEPS || depth == MOST_DEPTH) {
      return null;
    }
    depth++;
    Formula formula = makers.size() == 1 ? madeBy(in, makers.getFirst()) : ofNumbers(in, makers);
    depth--;
    return formula == null || sources.size() == 1 ? formula : formula.orNull();
  }

  /** A choice among literal numbers is fixed if all the method's branches are. */
  private @Nullable Formula ofNumbers(Call in, List<AbstractInsnNode> makers) {
    for (AbstractInsnNode maker : makers) {
      if (Flow.countOf(maker) < 0) {
        return null;
      }
    }
    List<Formula> conditions = new ArrayList<>();
    for (Set<AbstractInsnNode> sources : in.flow.conditions()) {
      Formula condition = ofOneOf(in, sources);
      if (condition == null) {
        return null;
      }
      conditions.add(condition);
    }
    return ofCertain("", conditions);
  }

  private @Nullable Formula madeBy(Call in, AbstractInsnNode maker) {
    int opcode = maker.getOpcode();
    if (maker instanceof VarInsnNode parameter) {
      return in.arguments.get(parameter.var);
    }
    if (maker instanceof LdcInsnNode load
        && (load.cst instanceof Type || load.cst instanceof String)) {
      return Formula.of(load.cst);
    }
    if (maker instanceof FieldInsnNode load && opcode == GETSTATIC) {
      return ofStatic(in, load);
    }
    if (maker instanceof MethodInsnNode call) {
      return ofCall(in, call);
    }
    if (opcode == ANEWARRAY) {
      return ofVarargs(in, maker);
    }
    if (opcode == ISUB || opcode == L2I) {
      List<Formula> operands = new ArrayList<>();
      return add(in, maker, 0, operands) && (opcode == L2I || add(in, maker, 1, operands))
          ? Formula.of("", operands)
          : null;
    }
    return Flow.countOf(maker) >= 0 ? Formula.NAMELESS : null;
  }

  /** Adds an operand, if it is fixed. */
  private boolean add(Call in, AbstractInsnNode user, int fromTop, List<Formula> operands) {
    Formula operand = ofOneOf(in, in.flow.sourcesOf(user, fromTop));
    return operand != null && operands.add(operand);
  }

  private @Nullable Formula ofStatic(Call in, FieldInsnNode load) {
    if (load.owner.equals("java/nio/ByteOrder")) {
      return Formula.of(load.name);
    }
    if (load.owner.startsWith("java/lang/") && load.name.equals("TYPE")) {
      return Formula.NAMELESS;
    }
    // Anybody may have changed an array's elements.
    Flow flow = load.desc.startsWith("[") ? null : flowOf(in, load.owner, "<clinit>", "()V");
    Member field = flow == null ? null : provenance.loaded(flow.holder).field(load.name, load.desc);
    return flow != null && field != null && field.is(ACC_FINAL)
        ? ofOneOf(new Call(flow, Map.of()), flow.sourcesOfStatic(load.name, load.desc))
        : null;
  }

  /** An array counts only if it is filled without a branch, and then goes straight to a maker. */
  private @Nullable Formula ofVarargs(Call in, AbstractInsnNode array) {
    List<Formula> elements = new ArrayList<>();
    int copies = 0;
    for (AbstractInsnNode next = array.getNext(); next != null; next = next.getNext()) {
      int opcode = next.getOpcode();
      if (next instanceof MethodInsnNode call) {
        return copies == 0
                && array.equals(in.flow.soleSourceOf(call, 0))
                && isMaker(call.owner + "." + call.name)
            ? ofCertain("", elements)
            : null;
      } else if (opcode == DUP) {
        copies++;
      } else if (opcode == AASTORE) {
        copies--;
        if (!array.equals(in.flow.soleSourceOf(next, 2)) || !add(in, next, 0, elements)) {
          return null;
        }
      } else if (!onlyLoads(next)) {
        return null;
      }
    }
    return null;
  }

  private static boolean onlyLoads(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return opcode < 0
        || opcode == LDC
        || opcode == GETSTATIC
        || opcode == ALOAD
        || Flow.countOf(instruction) >= 0;
  }

  private @Nullable Formula ofCall(Call in, MethodInsnNode call) {
    List<Type> types = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
    if (call.getOpcode() != INVOKESTATIC) {
      types.addFirst(Type.getObjectType(call.owner));
    }
    List<Formula> operands = new ArrayList<>();
    Map<Integer, Formula> variables = new HashMap<>();
    int variable = 0;
    for (Type type : types) {
      if (isUnsafe(type)) {
        boolean isReceiver = operands.isEmpty() && call.getOpcode() != INVOKESTATIC;
        operands.add(isReceiver ? Formula.NAMELESS : Formula.NAMELESS.orNull());
      } else if (!add(in, call, types.size() - 1 - operands.size(), operands)) {
        return null;
      }
      variables.put(variable, operands.getLast());
      variable += type.getSize();
    }
    String name = call.owner + "." + call.name;
    if (name.equals("java/lang/invoke/MethodHandle.invokeExact")) {
      return ofCallThrough(operands.removeFirst(), operands);
    }
    if (isMaker(name) || call.getOpcode() != INVOKESTATIC) {
      return ofMaker(name, operands);
    }
    Flow helper = flowOf(in, call.owner, call.name, call.desc);
    return helper == null ? null : ofOneOf(new Call(helper, variables), helper.sourcesOfResult());
  }

  /** All objects of these classes answer alike. */
  private static boolean isUnsafe(Type type) {
    return type.getDescriptor().equals("Lsun/misc/Unsafe;")
        || type.getDescriptor().equals("Ljdk/internal/misc/Unsafe;");
  }

  /** A library that is built for an older Java calls a maker through a handle. */
  private static @Nullable Formula ofCallThrough(Formula handle, List<Formula> operands) {
    return handle.call().startsWith(FINDER)
            && handle.operands().size() > 2
            && handle.operands().get(1).literal() instanceof Type owner
            && handle.operands().get(2).literal() instanceof String name
        ? ofMaker(owner.getInternalName() + "." + name, operands)
        : null;
  }

  private static @Nullable Formula ofMaker(String name, List<Formula> operands) {
    if (!isMaker(name)) {
      return null;
    }
    return name.endsWith(".nativeOrder") ? Formula.of("LITTLE_ENDIAN") : ofCertain(name, operands);
  }

  /** Some makers take null for an empty list. */
  private static @Nullable Formula ofCertain(String call, List<Formula> operands) {
    for (Formula operand : operands) {
      if (operand.mayBeNull()) {
        return null;
      }
    }
    return Formula.of(call, operands);
  }

  private static boolean isMaker(String name) {
    for (String maker : MAKERS) {
      if (Patterns.matches(maker, name)) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Flow flowOf(Call in, String owner, String name, String descriptor) {
    Class<?> holder = provenance.resolve(in.flow.holder, owner);
    while (holder != null
        && !name.equals("<clinit>")
        && provenance.loaded(holder).method(name, descriptor) == null) {
      holder = holder.getSuperclass();
    }
    if (holder == null) {
      return null;
    }
    Map<String, @Nullable Flow> known = flows.getOrDefault(holder, new HashMap<>());
    flows.put(holder, known);
    if (!known.containsKey(name + descriptor)) {
      known.put(name + descriptor, Flow.of(holder, name, descriptor, provenance));
    }
    return known.get(name + descriptor);
  }
}
