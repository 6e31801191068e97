package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Knows which instructions of a method can have made each operand. The source of a parameter is a
 * {@link VarInsnNode} that stands outside the method.
 */
final class Flow extends SourceInterpreter {
  /** The analysis takes about a hundred bytes of the service's heap for each. */
  private static final int MOST_BYTES = 8 << 10;

  final Class<?> holder;
  private final MethodNode code;
  private final Frame<SourceValue>[] frames;

  /** The sources of all that is used otherwise than as a receiver or in a test for null. */
  private final Set<AbstractInsnNode> passedOn = new HashSet<>();

  private final BitSet loadedVariables = new BitSet();

  private Flow(Class<?> holder, MethodNode code) throws AnalyzerException {
    super(ASM9);
    this.holder = holder;
    this.code = code;
    for (AbstractInsnNode next : code.instructions.toArray()) {
      if (next.getOpcode() == ALOAD) {
        loadedVariables.set(((VarInsnNode) next).var);
      }
    }
    frames = new Analyzer<>(this).analyze(Type.getInternalName(holder), code);
  }

  /** Null if the method is not the build's, or cannot be read. */
  static @Nullable Flow of(Class<?> holder, String name, String descriptor, Provenance provenance) {
    if (holder.isHidden() || !provenance.mayTravel(holder, name, descriptor)) {
      return null;
    }
    Member method = provenance.loaded(holder).method(name, descriptor);
    if (method == null || method.is(ACC_NATIVE) || method.codeLength() > MOST_BYTES) {
      return null;
    }
    try {
      MethodNode code = withJumpsForHandlers(method.decode());
      return code == null ? null : new Flow(holder, code);
    } catch (AnalyzerException e) {
      return null;
    }
  }

  /**
   * For a handler or a subroutine, the analyzer would load a class of the JDK's on our thread. So
   * jumps stand for a handler: at the start of its block, and wherever that changes a variable.
   * Null if there is a subroutine.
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
      for (AbstractInsnNode next = block.start; !next.equals(block.end); next = next.getNext()) {
        if ((next.getOpcode() >= ISTORE && next.getOpcode() <= ASTORE)
            || next.getOpcode() == IINC
            || (next.equals(block.start) && !handlers.contains(block.start))) {
          code.instructions.insert(next, jumpTo(block.handler));
        }
      }
    }
    code.tryCatchBlocks.clear();
    code.maxStack += 2;
    return code;
  }

  private static InsnList jumpTo(LabelNode handler) {
    InsnList jump = new InsnList();
    jump.add(new InsnNode(ACONST_NULL));
    jump.add(new InsnNode(DUP));
    jump.add(new JumpInsnNode(IFNULL, handler));
    jump.add(new InsnNode(POP));
    return jump;
  }

  @Override
  public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
    return new SourceValue(type.getSize(), new VarInsnNode(type.getOpcode(ILOAD), local));
  }

  /**
   * A variable is no source of a value. One that is never loaded keeps none: the table for a switch
   * on an enum has a handler for each constant, whose exceptions would pile up in every frame.
   */
  @Override
  public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
    boolean isDead =
        instruction.getOpcode() == ASTORE && !loadedVariables.get(((VarInsnNode) instruction).var);
    return isDead ? new SourceValue(1) : value;
  }

  /** Nor is a cast. */
  @Override
  public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
    return switch (instruction.getOpcode()) {
      case CHECKCAST -> value;
      case I2L -> new SourceValue(2, value.insns);
      case IFNULL, IFNONNULL -> super.unaryOperation(instruction, value);
      default -> super.unaryOperation(instruction, passOn(value));
    };
  }

  @Override
  public SourceValue binaryOperation(AbstractInsnNode user, SourceValue one, SourceValue other) {
    return super.binaryOperation(user, passOn(one), passOn(other));
  }

  @Override
  public SourceValue ternaryOperation(
      AbstractInsnNode store, SourceValue array, SourceValue index, SourceValue element) {
    return super.ternaryOperation(store, array, index, passOn(element));
  }

  @Override
  public SourceValue naryOperation(AbstractInsnNode call, List<? extends SourceValue> operands) {
    for (int i = call.getOpcode() == INVOKEVIRTUAL ? 1 : 0; i < operands.size(); i++) {
      passOn(operands.get(i));
    }
    return super.naryOperation(call, operands);
  }

  private SourceValue passOn(SourceValue value) {
    passedOn.addAll(value.insns);
    return value;
  }

  /** Tells whether it does more with a static of this name than to call it and test it for null. */
  boolean passesOn(String name) {
    for (AbstractInsnNode source : passedOn) {
      if (source instanceof FieldInsnNode load && load.name.equals(name)) {
        return true;
      }
    }
    return false;
  }

  /** The sources of each operand that decides a branch. A handler's is a null. */
  List<Set<AbstractInsnNode>> conditions() {
    List<Set<AbstractInsnNode>> conditions = new ArrayList<>();
    for (AbstractInsnNode next : code.instructions.toArray()) {
      int opcode = next.getOpcode();
      if (next instanceof JumpInsnNode
          ? opcode != GOTO
          : opcode == TABLESWITCH || opcode == LOOKUPSWITCH) {
        conditions.add(sourcesOf(next, 0));
      }
      if (opcode >= IF_ICMPEQ && opcode <= IF_ACMPNE) {
        conditions.add(sourcesOf(next, 1));
      }
    }
    return conditions;
  }

  /** Of all that the method stores in a static of its own class. */
  Set<AbstractInsnNode> sourcesOfStatic(String name, String descriptor) {
    Set<AbstractInsnNode> sources = new HashSet<>();
    for (AbstractInsnNode at = code.instructions.getFirst(); at != null; at = at.getNext()) {
      if (at instanceof FieldInsnNode store
          && store.getOpcode() == PUTSTATIC
          && store.name.equals(name)
          && store.desc.equals(descriptor)
          && store.owner.equals(Type.getInternalName(holder))) {
        sources.addAll(sourcesOf(store, 0));
      }
    }
    return sources;
  }

  Set<AbstractInsnNode> sourcesOfResult() {
    Set<AbstractInsnNode> sources = new HashSet<>();
    for (AbstractInsnNode next : code.instructions.toArray()) {
      if (next.getOpcode() >= IRETURN && next.getOpcode() <= ARETURN) {
        sources.addAll(sourcesOf(next, 0));
      }
    }
    return sources;
  }

  @Nullable AbstractInsnNode soleSourceOf(AbstractInsnNode user, int depth) {
    Set<AbstractInsnNode> sources = sourcesOf(user, depth);
    return sources.size() == 1 && !sources.contains(user) ? sources.iterator().next() : null;
  }

  /** Of an operand, counted from the top of the stack. Unreached code is its own source. */
  Set<AbstractInsnNode> sourcesOf(AbstractInsnNode user, int depth) {
    Frame<SourceValue> frame = frames[code.instructions.indexOf(user)];
    return frame == null ? Set.of(user) : frame.getStack(frame.getStackSize() - 1 - depth).insns;
  }

  /** The literal {@code int} that an instruction gives, or a negative number. */
  static int countOf(@Nullable AbstractInsnNode maker) {
    int opcode = maker == null ? NOP : maker.getOpcode();
    if (opcode >= ICONST_0 && opcode <= ICONST_5) {
      return opcode - ICONST_0;
    }
    if (maker instanceof IntInsnNode push && opcode != NEWARRAY) {
      return push.operand;
    }
    return maker instanceof LdcInsnNode load && load.cst instanceof Integer number ? number : -1;
  }
}
