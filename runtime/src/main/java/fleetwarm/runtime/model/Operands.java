package fleetwarm.runtime.model;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.Arithmetic;
import org.objectweb.asm.Type;

/** The slots that an instruction of a {@link Body} pops and pushes, but for DUP, SWAP and ends. */
record Operands(int popped, int pushed) {
  static Operands of(int opcode, int operand, ConstantPool pool) {
    if (Body.isBranch(opcode)) {
      return new Operands(opcode >= IF_ICMPEQ && opcode <= IF_ACMPNE ? 2 : 1, 0);
    }
    return switch (opcode) {
      case NOP, IINC, GOTO, CHECKCAST -> new Operands(0, 0);
      case ACONST_NULL, SIPUSH, FCONST_0, ILOAD, ALOAD, NEW -> new Operands(0, 1);
      case LCONST_0, DCONST_0, LLOAD -> new Operands(0, 2);
      case LDC -> new Operands(0, pool.isWide(operand) ? 2 : 1);
      case ISTORE, ASTORE, POP, MONITORENTER, MONITOREXIT, LOOKUPSWITCH, ATHROW ->
          new Operands(1, 0);
      case LSTORE, POP2 -> new Operands(2, 0);
      case IALOAD, FALOAD, AALOAD, BALOAD, CALOAD, SALOAD -> new Operands(2, 1);
      case LALOAD, DALOAD -> new Operands(2, 2);
      case IASTORE, FASTORE, AASTORE, BASTORE, CASTORE, SASTORE -> new Operands(3, 0);
      case LASTORE, DASTORE -> new Operands(4, 0);
      case ARRAYLENGTH, NEWARRAY, ANEWARRAY, INSTANCEOF -> new Operands(1, 1);
      case MULTIANEWARRAY -> new Operands(operand >> 16 & 0xFF, 1);
      case GETSTATIC, PUTSTATIC, GETFIELD, PUTFIELD -> ofField(opcode, pool.descriptor(operand));
      case INVOKEVIRTUAL, INVOKESPECIAL, INVOKESTATIC -> ofCall(opcode, pool.descriptor(operand));
      default ->
          new Operands(
              Arithmetic.leftSlots(opcode) + Arithmetic.rightSlots(opcode),
              Arithmetic.resultSlots(opcode));
    };
  }

  private static Operands ofField(int opcode, String descriptor) {
    int receiver = opcode >= GETFIELD ? 1 : 0;
    int value = Kinds.slots(Kinds.of(descriptor.charAt(0)));
    return opcode == GETSTATIC || opcode == GETFIELD
        ? new Operands(receiver, value)
        : new Operands(receiver + value, 0);
  }

  private static Operands ofCall(int opcode, String descriptor) {
    int sizes = Type.getArgumentsAndReturnSizes(descriptor);
    return new Operands((sizes >> 2) - (opcode == INVOKESTATIC ? 1 : 0), sizes & 3);
  }
}
