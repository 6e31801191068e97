package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.secrets.Op.Form;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Interpreter;

/** Turns single instructions into ops, while ASM's frame moves their operands. */
final class Translator extends Interpreter<Slot> {
  /** A local that may not be read. */
  final Slot empty;

  private final Body body;
  private final BasicInterpreter types = new BasicInterpreter();
  private Op control;
  private boolean isGuarded;
  private Op condition;

  Translator(Body body) {
    super(Opcodes.ASM9);
    this.body = body;
    empty = new Slot(body.primitive, 1);
    control = body.entry;
    condition = body.primitive;
  }

  void enter(Op blockControl, boolean hasHandler) {
    control = blockControl;
    isGuarded = hasHandler;
    condition = body.primitive;
  }

  /** What the branch at the end of the block looked at. */
  Op condition() {
    return condition;
  }

  @Override
  public Slot newValue(Type type) {
    return empty;
  }

  @Override
  public Slot copyOperation(AbstractInsnNode instruction, Slot value) {
    return value;
  }

  @Override
  public Slot newOperation(AbstractInsnNode instruction) throws AnalyzerException {
    Op op = body.primitive;
    if (instruction.getOpcode() == Opcodes.GETSTATIC || instruction.getOpcode() == Opcodes.NEW) {
      op = instruction(instruction);
    } else if (instruction instanceof LdcInsnNode load && !(load.cst instanceof Number)) {
      op =
          load.cst instanceof String
              ? body.text
              : load.cst instanceof ConstantDynamic ? body.unknown : body.sealed;
    }
    return slot(op, types.newOperation(instruction));
  }

  @Override
  public Slot unaryOperation(AbstractInsnNode instruction, Slot value) throws AnalyzerException {
    Op op =
        switch (instruction.getOpcode()) {
          case Opcodes.CHECKCAST, Opcodes.MONITORENTER, Opcodes.MONITOREXIT -> value.op;
          case Opcodes.PUTSTATIC,
              Opcodes.GETFIELD,
              Opcodes.NEWARRAY,
              Opcodes.ANEWARRAY,
              Opcodes.ARRAYLENGTH,
              Opcodes.ATHROW ->
              instruction(instruction, value.op);
          default -> dependent(value.op, value.op);
        };
    return slot(op, types.unaryOperation(instruction, null));
  }

  @Override
  public Slot binaryOperation(AbstractInsnNode instruction, Slot left, Slot right)
      throws AnalyzerException {
    int opcode = instruction.getOpcode();
    Op op =
        opcode <= Opcodes.SALOAD || opcode == Opcodes.PUTFIELD
            ? instruction(instruction, left.op, right.op)
            : dependent(left.op, right.op);
    return slot(op, types.binaryOperation(instruction, null, null));
  }

  @Override
  public Slot ternaryOperation(AbstractInsnNode instruction, Slot array, Slot index, Slot element) {
    // The thousands of stores that fill a table of literals are all alike.
    Op last = body.ops.getLast();
    boolean isRepeat =
        last.instruction != null
            && last.instruction.getOpcode() == instruction.getOpcode()
            && last.control == control
            && last.inputs[0] == array.op
            && last.inputs[1] == index.op
            && last.inputs[2] == element.op;
    if (!isRepeat) {
      instruction(instruction, array.op, index.op, element.op);
    }
    return empty;
  }

  @Override
  public Slot naryOperation(AbstractInsnNode instruction, List<? extends Slot> values)
      throws AnalyzerException {
    Op[] inputs = new Op[values.size()];
    for (int i = 0; i < inputs.length; i++) {
      inputs[i] = values.get(i).op;
    }
    if (instruction instanceof MethodInsnNode call
        && call.name.equals("<init>")
        && inputs[0].form == Form.CHOICE) {
      // A string is as private as what it was constructed of, which its other copies would miss.
      throw new AnalyzerException(
          instruction, "an object is carried through a loop before it is constructed");
    }
    return slot(instruction(instruction, inputs), types.naryOperation(instruction, null));
  }

  @Override
  public void returnOperation(AbstractInsnNode instruction, Slot value, Slot expected) {
    instruction(instruction, value.op);
  }

  @Override
  public Slot merge(Slot one, Slot other) {
    throw new UnsupportedOperationException("paths meet in BodyBuilder");
  }

  private Op instruction(AbstractInsnNode instruction, Op... inputs) {
    Op op = body.add(Form.INSTRUCTION, instruction);
    op.inputs = inputs;
    op.control = control;
    op.isGuarded = isGuarded;
    return op;
  }

  private Op dependent(Op left, Op right) {
    if (left == body.primitive && right == body.primitive) {
      condition = body.primitive;
    } else {
      condition = body.add(Form.DEPENDENT, null);
      condition.inputs = left == right ? new Op[] {left} : new Op[] {left, right};
    }
    return condition;
  }

  private Slot slot(Op op, @Nullable BasicValue type) {
    return type == null ? empty : new Slot(op, type.getSize());
  }
}
