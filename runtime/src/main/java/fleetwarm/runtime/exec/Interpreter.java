package fleetwarm.runtime.exec;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.GuestFailure;
import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.code.JumpTable;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.ConstantPool;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestObject;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Routine;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Body} and profiles its branches. This is the loop and the control flow;
 * instructions that name something in the constant pool are in {@link PoolInstructions}.
 */
final class Interpreter {
  private final Machine machine;
  private final Heap heap;
  private final PoolInstructions instructions;

  Interpreter(Machine machine) {
    this.machine = machine;
    this.heap = machine.heap;
    this.instructions = new PoolInstructions(machine);
  }

  long enter(Routine routine, Frame frame) {
    Body body = routine.body();
    frame.reserve(body.slots);
    frame.pc = 0;
    frame.sp = body.locals;
    return resume(routine, frame);
  }

  /** Runs a frame from its {@code pc} and {@code sp} to the routine's end. */
  long resume(Routine routine, Frame frame) {
    while (true) {
      try {
        long result = loop(routine, frame);
        if (frame.sp < 0) {
          return result;
        }
      } catch (Thrown thrown) {
        if (!enterHandler(routine, frame, thrown)) {
          throw thrown;
        }
        continue;
      } catch (RuntimeException e) {
        throw failure(routine, e);
      }
      // Outside the try: what optimized code throws has already passed this routine's handlers.
      LinkedCode code = machine.tier.looping(routine, frame.pc);
      if (code != null && Machine.fits(code, frame)) {
        long result = machine.executor.run(code, frame);
        if (frame.sp < 0) {
          return result;
        }
      }
    }
  }

  /** Points a frame at its handler for {@code thrown}, and tells whether it has one. */
  static boolean enterHandler(Routine routine, Frame frame, Thrown thrown) {
    Body body = routine.body();
    int handler = body.handlerFor(frame.pc, thrown.throwable.module);
    if (handler >= 0) {
      frame.pc = handler;
      frame.refs[body.locals] = thrown.throwable;
      frame.sp = body.locals + 1;
    }
    return handler >= 0;
  }

  static GuestFailure failure(Routine routine, RuntimeException e) {
    GuestFailure failure =
        new GuestFailure(
            e instanceof LinkException
                ? e.getMessage() + " (wanted by " + routine + ")"
                : "the bytecode of " + routine + " is damaged or does not fit the classes it uses");
    failure.initCause(e);
    return failure;
  }

  /** Runs until the routine returns, which sets {@code sp} to -1, or a loop needs attention. */
  private long loop(Routine routine, Frame frame) {
    Body body = routine.body();
    ConstantPool pool = routine.module.pool();
    int[] code = body.instructions;
    long[] p = frame.prims;
    @Nullable Object[] r = frame.refs;
    int pc = frame.pc;
    int sp = frame.sp;
    while (true) {
      frame.pc = pc;
      int opcode = Body.opcode(code[pc]);
      int operand = Body.operand(code[pc]);
      pc++;
      switch (opcode) {
        case NOP -> {}
        case ACONST_NULL -> r[sp++] = null;
        case SIPUSH -> p[sp++] = operand;
        case FCONST_0 -> p[sp++] = Arithmetic.bits((float) operand);
        case LCONST_0, DCONST_0 -> {
          p[sp] = opcode == LCONST_0 ? operand : Arithmetic.bits((double) operand);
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
        case ASTORE -> r[operand] = r[--sp];
        case IINC -> p[operand] = Arithmetic.iadd(p[operand], Body.operand(code[pc++]));
        case POP -> sp--;
        case POP2 -> sp -= 2;
        case DUP -> {
          p[sp] = p[sp - 1];
          r[sp] = r[sp - 1];
          sp++;
        }
        case DUP_X1, DUP_X2, DUP2, DUP2_X1, DUP2_X2, SWAP -> {
          OperandStack.shuffle(opcode, p, sp);
          sp = OperandStack.shuffle(opcode, r, sp);
        }
        case IALOAD, LALOAD, FALOAD, DALOAD, BALOAD, CALOAD, SALOAD -> {
          p[sp - 2] = heap.load(opcode, r[sp - 2], (int) p[sp - 1]);
          sp -= opcode == LALOAD || opcode == DALOAD ? 0 : 1;
        }
        case AALOAD -> {
          sp--;
          r[sp - 1] = heap.loadRef(r[sp - 1], (int) p[sp]);
        }
        case IASTORE, LASTORE, FASTORE, DASTORE, BASTORE, CASTORE, SASTORE -> {
          sp -= opcode == LASTORE || opcode == DASTORE ? 4 : 3;
          heap.store(opcode, r[sp], (int) p[sp + 1], p[sp + 2]);
        }
        case AASTORE -> {
          sp -= 3;
          heap.storeRef(r[sp], (int) p[sp + 1], r[sp + 2]);
        }
        case ARRAYLENGTH -> p[sp - 1] = heap.length(r[sp - 1]);
        case IADD -> {
          sp--;
          p[sp - 1] = Arithmetic.iadd(p[sp - 1], p[sp]);
        }
        case ISUB, IMUL, ISHL, ISHR, IUSHR, IAND, IOR, IXOR -> {
          sp--;
          p[sp - 1] = Arithmetic.apply(opcode, p[sp - 1], p[sp]);
        }
        case LADD -> {
          sp -= 2;
          p[sp - 2] = Arithmetic.ladd(p[sp - 2], p[sp]);
        }
        case LSUB, LMUL, LAND, LOR, LXOR, DADD, DSUB, DMUL, DDIV, DREM -> {
          sp -= 2;
          p[sp - 2] = Arithmetic.apply(opcode, p[sp - 2], p[sp]);
        }
        case I2L -> sp++;
        case IFEQ,
            IFNE,
            IFLT,
            IFGE,
            IFGT,
            IFLE,
            IF_ICMPEQ,
            IF_ICMPNE,
            IF_ICMPLT,
            IF_ICMPGE,
            IF_ICMPGT,
            IF_ICMPLE,
            IF_ACMPEQ,
            IF_ACMPNE,
            IFNULL,
            IFNONNULL,
            GOTO -> {
          boolean taken = true;
          if (opcode != GOTO) {
            sp -= opcode >= IF_ICMPEQ && opcode <= IF_ACMPNE ? 2 : 1;
            taken = isTaken(opcode, p, r, sp);
            body.countBranch(pc - 1, taken);
          }
          if (taken) {
            if (operand < pc && --routine.jumpsUntilAttention < 0 && sp == body.locals) {
              frame.pc = operand;
              frame.sp = sp;
              return 0;
            }
            pc = operand;
          }
        }
        case LOOKUPSWITCH -> {
          JumpTable table = body.tables[operand];
          int index = table.indexOf((int) p[--sp]);
          body.countCase(operand, index);
          pc = table.targets()[index];
        }
        case IRETURN, LRETURN, RETURN -> {
          frame.sp = -1;
          return opcode == RETURN ? 0 : p[sp - (opcode == IRETURN ? 1 : 2)];
        }
        case ARETURN -> {
          frame.sp = -1;
          return frame.answer(r[sp - 1]);
        }
        case ATHROW -> throw new Thrown((GuestObject) machine.throwables.nonNull(r[sp - 1]));
        case MONITORENTER, MONITOREXIT -> machine.throwables.nonNull(r[--sp]);
        case LDC -> sp = instructions.constant(pool.get(operand), frame, sp);
        case GETSTATIC, PUTSTATIC ->
            sp = instructions.staticField(opcode, pool.get(operand), frame, sp);
        case GETFIELD, PUTFIELD -> sp = instructions.field(opcode, pool.get(operand), frame, sp);
        case INVOKEVIRTUAL, INVOKESPECIAL, INVOKESTATIC ->
            sp = instructions.invoke(opcode, (Routine) pool.get(operand), body, frame, sp);
        case NEW, NEWARRAY, ANEWARRAY, MULTIANEWARRAY, CHECKCAST, INSTANCEOF ->
            sp = instructions.typed(opcode, pool, operand, frame, sp);
        default -> sp = arithmetic(opcode, p, sp);
      }
    }
  }

  private static boolean isTaken(int opcode, long[] p, @Nullable Object[] r, int at) {
    if (opcode <= IFLE) {
      return Arithmetic.test(opcode - IFEQ + IF_ICMPEQ, p[at], 0);
    } else if (opcode <= IF_ICMPLE) {
      return Arithmetic.test(opcode, p[at], p[at + 1]);
    } else if (opcode <= IF_ACMPNE) {
      return (r[at] == r[at + 1]) == (opcode == IF_ACMPEQ);
    }
    return (r[at] == null) == (opcode == IFNULL);
  }

  private int arithmetic(int opcode, long[] p, int sp) {
    int right = sp - Arithmetic.rightSlots(opcode);
    int left = right - Arithmetic.leftSlots(opcode);
    if (Arithmetic.isDivision(opcode) && p[right] == 0) {
      throw machine.throwables.make("ArithmeticException", "/ by zero");
    }
    p[left] = Arithmetic.apply(opcode, p[left], p[right]);
    return left + Arithmetic.resultSlots(opcode);
  }
}
