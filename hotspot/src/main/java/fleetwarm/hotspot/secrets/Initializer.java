package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Follows each static of a class back to the instruction of its initializer that makes the value.
 * Where one of several can, a setting may choose, and so nothing is known.
 */
final class Initializer extends SourceInterpreter {
  private static final String BYTE_ORDER = "Ljava/nio/ByteOrder;";
  private static final int MOST_NESTED_CALLS = 4;

  /** The analysis takes about a hundred bytes of the service's heap for each. */
  private static final int MOST_BYTES = 8 << 10;

  private final Class<?> holder;
  private final Provenance provenance;
  private final MethodNode code;
  private final Frame<SourceValue>[] frames;

  private Initializer(Class<?> holder, MethodNode code, Provenance provenance)
      throws AnalyzerException {
    super(ASM9);
    this.holder = holder;
    this.provenance = provenance;
    this.code = code;
    frames = new Analyzer<>(this).analyze(holder.getName().replace('.', '/'), code);
  }

  /** By each static's name and descriptor. An initializer from outside the build tells nothing. */
  static Map<String, Making> read(Class<?> holder, Provenance provenance) {
    if (holder.isHidden() || !provenance.mayTravel(holder, "<clinit>", "()V")) {
      return Map.of();
    }
    Member method = provenance.loaded(holder).method("<clinit>", "()V");
    try {
      MethodNode code =
          method == null || method.codeLength() > MOST_BYTES
              ? null
              : withJumpsForHandlers(method.decode());
      return code == null ? Map.of() : new Initializer(holder, code, provenance).makings();
    } catch (AnalyzerException e) {
      return Map.of();
    }
  }

  /**
   * For a handler or a subroutine, the analyzer would load a class of the JDK's on our thread. So a
   * jump at the start of each guarded block stands for its handler. Null if there is a subroutine.
   */
  private static @Nullable MethodNode withJumpsForHandlers(MethodNode code) {
    for (AbstractInsnNode next : code.instructions.toArray()) {
      if (next.getOpcode() == JSR) {
        return null;
      }
    }
    List<LabelNode> handlers = new ArrayList<>();
    for (TryCatchBlockNode block : code.tryCatchBlocks) {
      handlers.add(block.handler);
    }
    for (TryCatchBlockNode block : code.tryCatchBlocks) {
      if (!handlers.contains(block.start)) {
        InsnList jump = new InsnList();
        jump.add(new InsnNode(ACONST_NULL));
        jump.add(new InsnNode(DUP));
        jump.add(new JumpInsnNode(IFNULL, block.handler));
        jump.add(new InsnNode(POP));
        code.instructions.insert(block.start, jump);
      }
    }
    code.tryCatchBlocks.clear();
    code.maxStack += 2;
    return code;
  }

  /** A variable is no source of a value. */
  @Override
  public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
    return value;
  }

  /** Nor is a cast, or the widening of an {@code int}. */
  @Override
  public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
    return switch (instruction.getOpcode()) {
      case CHECKCAST -> value;
      case I2L -> new SourceValue(2, value.insns);
      default -> super.unaryOperation(instruction, value);
    };
  }

  private Map<String, Making> makings() {
    Map<String, Set<AbstractInsnNode>> sources = new HashMap<>();
    for (AbstractInsnNode next : code.instructions.toArray()) {
      if (next instanceof FieldInsnNode store
          && store.getOpcode() == PUTSTATIC
          && store.owner.equals(holder.getName().replace('.', '/'))) {
        Set<AbstractInsnNode> all = new HashSet<>(sourcesOf(store, 0));
        all.addAll(sources.getOrDefault(store.name + store.desc, Set.of()));
        sources.put(store.name + store.desc, all);
      }
    }
    Map<String, Making> makings = new HashMap<>();
    for (Map.Entry<String, Set<AbstractInsnNode>> field : sources.entrySet()) {
      List<AbstractInsnNode> makers = new ArrayList<>();
      for (AbstractInsnNode source : field.getValue()) {
        if (!standsForAbsence(source)) {
          makers.add(source);
        }
      }
      if (makers.size() == 1) {
        makings.put(field.getKey(), describe(makers.getFirst(), field.getValue().size() == 1));
      }
    }
    return makings;
  }

  /** What a library stores for a handle or an offset that this JVM does not offer. */
  private static boolean standsForAbsence(AbstractInsnNode source) {
    return source.getOpcode() == ACONST_NULL
        || source.getOpcode() == ICONST_M1
        || source.getOpcode() == LCONST_0
        || (source instanceof LdcInsnNode load && load.cst.equals(-1L));
  }

  private Making describe(AbstractInsnNode maker, boolean isCertain) {
    String call = maker instanceof MethodInsnNode method ? method.name : "";
    String shape = isCertain ? shapeOf(maker) : "";
    Making making = new Making(shape, call, new HashSet<>(), new HashSet<>());
    return addOperands(maker, making, MOST_NESTED_CALLS) && making.names().size() <= 1
        ? new Making(shape, call, Set.copyOf(making.classes()), Set.copyOf(making.names()))
        : new Making(shape, call, Set.of(), Set.of());
  }

  /** Adds the literals that say which member is meant. Fails if anything else may have a say. */
  private boolean addOperands(AbstractInsnNode user, Making making, int levels) {
    List<String> types = new ArrayList<>();
    if (user instanceof MethodInsnNode call) {
      if (call.getOpcode() != INVOKESTATIC) {
        // A handle that is only made exact is followed, as a number is.
        types.add(call.name.startsWith("withInvoke") ? "I" : "L" + call.owner + ";");
      }
      for (Type argument : Type.getArgumentTypes(call.desc)) {
        types.add(argument.getDescriptor());
      }
    } else if (user.getOpcode() == ISUB) {
      types.addAll(List.of("I", "I"));
    }
    for (int i = 0; i < types.size(); i++) {
      AbstractInsnNode source = soleSourceOf(user, types.size() - 1 - i);
      boolean isFixed =
          switch (types.get(i)) {
            case "Ljava/lang/String;", "Ljava/lang/Class;", BYTE_ORDER ->
                addLiteral(source, making);
            case "I",
                "J",
                "Ljava/lang/reflect/Field;",
                "Ljava/lang/reflect/Method;",
                "Ljava/lang/invoke/MethodType;" ->
                source != null && levels > 0 && addOperands(source, making, levels - 1);
            default -> true;
          };
      if (!isFixed) {
        return false;
      }
    }
    return true;
  }

  private static boolean addLiteral(@Nullable AbstractInsnNode source, Making making) {
    if (source instanceof LdcInsnNode load && load.cst instanceof Type type) {
      making.classes().add(type.getInternalName());
    } else if (source instanceof LdcInsnNode load && load.cst instanceof String text) {
      making.names().add(text);
    } else if (isNativeOrder(source)) {
      making.names().add("LITTLE_ENDIAN");
    } else if (source instanceof FieldInsnNode load && load.owner.equals("java/nio/ByteOrder")) {
      making.names().add(load.name);
    } else {
      return source instanceof FieldInsnNode load
          && load.owner.startsWith("java/lang/")
          && load.name.equals("TYPE");
    }
    return true;
  }

  /** Some libraries keep that in a static, so that their tests can change it. */
  private static boolean isNativeOrder(@Nullable AbstractInsnNode source) {
    return source instanceof FieldInsnNode load
        ? load.desc.equals(BYTE_ORDER) && load.name.startsWith("NATIVE")
        : source instanceof MethodInsnNode call && call.owner.equals("java/nio/ByteOrder");
  }

  private String shapeOf(AbstractInsnNode maker) {
    if (maker instanceof TypeInsnNode made && made.getOpcode() == NEW) {
      return made.desc.replace('/', '.');
    }
    if (maker instanceof InvokeDynamicInsnNode site) {
      boolean isLambda = site.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory");
      return isLambda ? holder.getName() + "$$Lambda*" : "";
    }
    int length = lengthOf(maker);
    return length < 0 ? "" : "[" + length;
  }

  /** Of the array that an instruction makes, or -1. */
  private int lengthOf(@Nullable AbstractInsnNode maker) {
    if (maker instanceof MethodInsnNode call) {
      if (call.desc.equals("()[L" + call.owner + ";") && call.name.endsWith("values")) {
        return constantsIn(provenance.resolve(holder, call.owner));
      }
      return call.name.equals("toCharArray")
              && soleSourceOf(call, 0) instanceof LdcInsnNode load
              && load.cst instanceof String text
          ? text.length()
          : -1;
    }
    return maker != null && (maker.getOpcode() == NEWARRAY || maker.getOpcode() == ANEWARRAY)
        ? numberOf(soleSourceOf(maker, 0))
        : -1;
  }

  private int numberOf(@Nullable AbstractInsnNode maker) {
    int opcode = maker == null ? NOP : maker.getOpcode();
    if (opcode >= ICONST_0 && opcode <= ICONST_5) {
      return opcode - ICONST_0;
    }
    if (maker instanceof IntInsnNode push) {
      return push.operand;
    }
    if (maker instanceof LdcInsnNode load && load.cst instanceof Integer number) {
      return number;
    }
    return maker != null && opcode == ARRAYLENGTH ? lengthOf(soleSourceOf(maker, 0)) : -1;
  }

  private int constantsIn(@Nullable Class<?> type) {
    if (type == null || type.getSuperclass() != Enum.class) {
      return -1;
    }
    int count = 0;
    for (Member field : provenance.loaded(type).fields()) {
      count += field.is(Opcodes.ACC_ENUM) ? 1 : 0;
    }
    return count;
  }

  private @Nullable AbstractInsnNode soleSourceOf(AbstractInsnNode user, int depth) {
    Set<AbstractInsnNode> sources = sourcesOf(user, depth);
    return sources.size() == 1 && !sources.contains(user) ? sources.iterator().next() : null;
  }

  /** Of an operand, counted from the top of the stack. Unreached code is its own source. */
  private Set<AbstractInsnNode> sourcesOf(AbstractInsnNode user, int depth) {
    Frame<SourceValue> frame = frames[code.instructions.indexOf(user)];
    return frame == null ? Set.of(user) : frame.getStack(frame.getStackSize() - 1 - depth).insns;
  }
}
