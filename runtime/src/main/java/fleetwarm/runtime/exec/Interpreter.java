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
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Body} and profiles its branches. The plainest instructions are in {@link
 * StackLoop}, and those that name something in the constant pool in {@link PoolInstructions}.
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
    Body body = bodyOf(routine);
    frame.begin(body);
    frame.pc = 0;
    frame.sp = body.locals;
    frame.profileWeight = 1;
    return resume(routine, frame);
  }

  /** A routine that fails verification throws to its caller, whatever tier that is in. */
  private Body bodyOf(Routine routine) {
    try {
      return routine.body();
    } catch (LinkException e) {
      throw e.error == null ? e : machine.throwables.make(e);
    }
  }

  /** Runs a frame from its {@code pc} and {@code sp} to the routine's end. */
  long resume(Routine routine, Frame frame) {
    while (true) {
      try {
        long result = loop(routine, frame);
        if (frame.sp < 0) {
          return result;
        }
      } catch (RuntimeException e) {
        Thrown thrown = e instanceof Thrown guests ? guests : fault(routine, frame, e);
        routine.body().noteThrow(frame.pc);
        if (!enterHandler(routine, frame, thrown)) {
          throw thrown;
        }
        continue;
      }
      frame.profileWeight = 1; // A frame that has gone round a loop is usual again.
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
      Arrays.fill(frame.refs, body.locals, body.slots, null);
      frame.refs[body.locals] = thrown.throwable;
      frame.sp = body.locals + 1;
    }
    return handler >= 0;
  }

  /** Returns the guest's exception for a failed link, or a check that was left to the host. */
  private Thrown fault(Routine routine, Frame frame, RuntimeException e) {
    if (e instanceof LinkException link && link.error != null) {
      return machine.throwables.make(link, routine, frame.pc);
    }
    int opcode = Body.opcode(routine.body().instructions[frame.pc]);
    boolean array =
        (opcode >= IALOAD && opcode <= SALOAD) || (opcode >= IASTORE && opcode <= SASTORE);
    if (e instanceof NullOperand
        || (e instanceof NullPointerException
            && (array || opcode == GETFIELD || opcode == PUTFIELD))) {
      return machine.throwables.nullAt(routine, frame.pc);
    }
    if (e instanceof ArrayIndexOutOfBoundsException
        && array
        && frame.sp >= Heap.operandSlots(opcode)) {
      int first = frame.sp - Heap.operandSlots(opcode);
      return heap.badIndex(frame.refs[first], (int) frame.prims[first + 1]);
    }
    throw failure(routine, e);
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
    while (!StackLoop.run(routine, body, pool, frame, machine.modules.provenance.isClean())) {
      int opcode = Body.opcode(body.instructions[frame.pc]);
      int operand = Body.operand(body.instructions[frame.pc]);
      int sp = frame.sp;
      switch (opcode) {
        case IRETURN, LRETURN, ARETURN, RETURN -> {
          frame.sp = -1;
          return opcode == ARETURN
              ? frame.answer(frame.refs[sp - 1])
              : opcode == RETURN ? 0 : frame.prims[sp - (opcode == IRETURN ? 1 : 2)];
        }
        case GETSTATIC, PUTSTATIC, GETFIELD, PUTFIELD ->
            instructions.field(opcode, pool.get(operand), routine, frame);
        case LOOKUPSWITCH -> {
          JumpTable table = body.tables[operand];
          int index = table.indexOf((int) frame.prims[--frame.sp]);
          body.countCase(operand, index, frame.profileWeight);
          frame.pc = table.targets()[index];
        }
        case INVOKEVIRTUAL, INVOKESPECIAL, INVOKESTATIC -> {
          frame.sp = instructions.invoke(opcode, (Routine) pool.get(operand), body, frame, sp);
          frame.pc++;
        }
        default -> {
          frame.sp = other(opcode, operand, pool, frame, sp);
          frame.pc++;
        }
      }
    }
    return 0;
  }

  /** Runs an instruction that goes on with the next one, and returns the first free slot. */
  private int other(int opcode, int operand, ConstantPool pool, Frame frame, int sp) {
    long[] p = frame.prims;
    @Nullable Object[] r = frame.refs;
    return switch (opcode) {
      case NOP -> sp;
      case LDC -> instructions.constant(pool.get(operand), frame, sp);
      case FCONST_0, DCONST_0 -> {
        p[sp] =
            opcode == FCONST_0
                ? Arithmetic.bits((float) operand)
                : Arithmetic.bits((double) operand);
        yield sp + (opcode == FCONST_0 ? 1 : 2);
      }
      case DUP_X1, DUP_X2, DUP2, DUP2_X1, DUP2_X2, SWAP -> {
        OperandStack.shuffle(opcode, p, sp);
        int free = OperandStack.shuffle(opcode, r, sp);
        r[free] = null;
        yield free;
      }
      case AASTORE -> {
        heap.storeRef(r[sp - 3], (int) p[sp - 2], r[sp - 1]);
        r[sp - 3] = null;
        r[sp - 1] = null;
        yield sp - 3;
      }
      case ARRAYLENGTH -> {
        p[sp - 1] = heap.length(r[sp - 1]);
        r[sp - 1] = null;
        yield sp;
      }
      case ATHROW -> throw new Thrown((GuestObject) NullOperand.check(r[sp - 1]));
      case MONITORENTER, MONITOREXIT -> {
        NullOperand.check(r[sp - 1]);
        r[sp - 1] = null;
        yield sp - 1;
      }
      case NEW, NEWARRAY, ANEWARRAY, MULTIANEWARRAY ->
          instructions.allocate(opcode, pool, operand, frame, sp);
      case CHECKCAST, INSTANCEOF -> {
        instructions.testType(opcode, pool, operand, frame, sp - 1);
        yield sp;
      }
      default -> arithmetic(opcode, p, sp);
    };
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
