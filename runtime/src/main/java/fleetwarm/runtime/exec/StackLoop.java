package fleetwarm.runtime.exec;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.ConstantPool;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestArray;
import fleetwarm.runtime.model.GuestObject;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.Routine;

/**
 * The {@link Interpreter}'s inner loop: the instructions that need no call in the host, for the
 * reason given in {@link RegisterLoop}. A null or a bad index makes the host throw, and the
 * interpreter turns that into the guest's exception. An operand's reference is cleared when it is
 * taken, or it would keep its object alive.
 */
@SuppressWarnings("NullAway") // As above: the host's null checks are the guest's.
final class StackLoop {
  private StackLoop() {}

  /**
   * Runs from the frame's {@code pc} and {@code sp}, and stops with those at an instruction which
   * it leaves undone. Returns true instead if it stops at a loop's head because tiering wants to
   * know.
   *
   * @param reportStatics whether to leave every read of a static undone
   */
  static boolean run(
      Routine routine, Body body, ConstantPool pool, Frame frame, boolean reportStatics) {
    int[] code = body.instructions;
    long[] p = frame.prims;
    Object[] r = frame.refs;
    int pc = frame.pc;
    int sp = frame.sp;
    while (true) {
      frame.pc = pc;
      frame.sp = sp;
      int opcode = Body.opcode(code[pc]);
      int operand = Body.operand(code[pc++]);
      switch (opcode) {
        case ACONST_NULL -> r[sp++] = null;
        case SIPUSH -> p[sp++] = operand;
        case LCONST_0 -> {
          p[sp] = operand;
          sp += 2;
        }
        case ILOAD -> p[sp++] = p[operand];
        case LLOAD -> {
          p[sp] = p[operand];
          sp += 2;
        }
        case ALOAD -> r[sp++] = r[operand];
        case ISTORE -> p[operand] = p[--sp];
        case LSTORE -> {
          sp -= 2;
          p[operand] = p[sp];
        }
        case ASTORE -> {
          r[operand] = r[--sp];
          r[sp] = null;
        }
        case IINC -> p[operand] = Arithmetic.iadd(p[operand], Body.operand(code[pc++]));
        case POP -> r[--sp] = null;
        case POP2 -> {
          r[--sp] = null;
          r[--sp] = null;
        }
        case DUP -> {
          p[sp] = p[sp - 1];
          r[sp] = r[sp - 1];
          sp++;
        }
        case IALOAD, FALOAD, BALOAD, CALOAD, SALOAD -> {
          p[--sp - 1] = Heap.load(opcode, r[sp - 1], (int) p[sp]);
          r[sp - 1] = null;
        }
        case LALOAD, DALOAD -> {
          p[sp - 2] = Heap.load(opcode, r[sp - 2], (int) p[sp - 1]);
          r[sp - 2] = null;
        }
        case AALOAD -> r[--sp - 1] = ((GuestArray) r[sp - 1]).elements[(int) p[sp]];
        case IASTORE, LASTORE, FASTORE, DASTORE, BASTORE, CASTORE, SASTORE -> {
          sp -= Heap.operandSlots(opcode);
          Heap.store(opcode, r[sp], (int) p[sp + 1], p[sp + 2]);
          r[sp] = null;
        }
        case IADD -> p[--sp - 1] = Arithmetic.iadd(p[sp - 1], p[sp]);
        case ISUB -> p[--sp - 1] = Arithmetic.isub(p[sp - 1], p[sp]);
        case IMUL -> p[--sp - 1] = Arithmetic.imul(p[sp - 1], p[sp]);
        case IAND -> p[--sp - 1] = Arithmetic.and(p[sp - 1], p[sp]);
        case IXOR -> p[--sp - 1] = Arithmetic.xor(p[sp - 1], p[sp]);
        case LADD -> {
          sp -= 2;
          p[sp - 2] = Arithmetic.ladd(p[sp - 2], p[sp]);
        }
        case LSUB -> {
          sp -= 2;
          p[sp - 2] = Arithmetic.lsub(p[sp - 2], p[sp]);
        }
        case LMUL -> {
          sp -= 2;
          p[sp - 2] = Arithmetic.lmul(p[sp - 2], p[sp]);
        }
        case DADD -> {
          sp -= 2;
          p[sp - 2] = Arithmetic.dadd(p[sp - 2], p[sp]);
        }
        case DMUL -> {
          sp -= 2;
          p[sp - 2] = Arithmetic.dmul(p[sp - 2], p[sp]);
        }
        case I2L -> sp++;
        case GETSTATIC -> {
          if (reportStatics
              || !(pool.resolved(operand) instanceof Field field
                  && field.isStatic()
                  && field.module.isUsable())) {
            return false;
          }
          sp = getStaticField(field, p, r, sp);
        }
        case GETFIELD, PUTFIELD -> {
          if (!(pool.resolved(operand) instanceof Field field)
              || field.isStatic()
              || (opcode == PUTFIELD && field.refusesWritesFrom(routine.module))) {
            return false;
          }
          sp =
              opcode == GETFIELD
                  ? getField(field, p, r, sp - 1)
                  : putField(field, p, r, sp - 1 - Kinds.slots(field.kind));
        }
        case IFEQ, IFNE, IFLT, IFGE, IFGT, IFLE -> {
          boolean taken = Arithmetic.test(opcode - IFEQ + IF_ICMPEQ, p[--sp], 0);
          pc = body.countBranch(pc - 1, taken, frame.profileWeight) ? operand : pc;
        }
        case IF_ICMPEQ, IF_ICMPNE, IF_ICMPLT, IF_ICMPGE, IF_ICMPGT, IF_ICMPLE -> {
          sp -= 2;
          pc =
              body.countBranch(
                      pc - 1, Arithmetic.test(opcode, p[sp], p[sp + 1]), frame.profileWeight)
                  ? operand
                  : pc;
        }
        case IF_ACMPEQ, IF_ACMPNE -> {
          boolean taken = (r[sp - 2] == r[sp - 1]) == (opcode == IF_ACMPEQ);
          r[--sp] = null;
          r[--sp] = null;
          pc = body.countBranch(pc - 1, taken, frame.profileWeight) ? operand : pc;
        }
        case IFNULL, IFNONNULL -> {
          boolean taken = (r[--sp] == null) == (opcode == IFNULL);
          r[sp] = null;
          pc = body.countBranch(pc - 1, taken, frame.profileWeight) ? operand : pc;
        }
        case GOTO -> pc = operand;
        default -> {
          return false;
        }
      }
      if (pc <= frame.pc && --routine.jumpsUntilAttention < 0 && sp == body.locals) {
        frame.pc = pc;
        frame.sp = sp;
        return true;
      }
    }
  }

  static int getStaticField(Field field, long[] p, Object[] r, int at) {
    p[at] = field.prim();
    r[at] = field.ref();
    return at + Kinds.slots(field.kind);
  }

  private static int getField(Field field, long[] p, Object[] r, int at) {
    GuestObject object = (GuestObject) r[at];
    r[at] = null;
    if (field.kind == Kinds.REFERENCE) {
      r[at] = object.refs[field.index];
    } else {
      p[at] = object.prims[field.index];
    }
    return at + Kinds.slots(field.kind);
  }

  private static int putField(Field field, long[] p, Object[] r, int at) {
    GuestObject object = (GuestObject) r[at];
    r[at] = null;
    if (field.kind == Kinds.REFERENCE) {
      object.refs[field.index] = r[at + 1];
      r[at + 1] = null;
    } else {
      object.prims[field.index] = p[at + 1];
    }
    return at;
  }
}
