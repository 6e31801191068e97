package fleetwarm.runtime.exec;

import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.FrameState;
import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Routine;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns a running optimized frame into one interpreter frame for each routine inlined at that
 * point, and finishes them from the innermost out.
 *
 * <p>The innermost frame goes on in one of three ways. After a call that returned into discarded
 * code, it takes the result and goes on behind the call. After a call or barrier that threw, it
 * looks for a handler. In every other case it runs again from its frame state, since which the code
 * has had no effect.
 */
final class Deoptimizer {
  private final Machine machine;

  /** Inlined frames count one each. */
  long frames;

  Deoptimizer(Machine machine) {
    this.machine = machine;
  }

  /** Leaves the code at {@code frame.pc}; see {@link Executor#run} for the result. */
  long leave(LinkedCode linked, Frame frame, @Nullable RuntimeException problem) {
    long word = linked.code.words()[frame.pc];
    int opcode = Op.opcode(word);
    boolean call = opcode == Op.CALL || opcode == Op.CALL_VIRTUAL;
    if (linked.valid && guessedWrong(opcode, problem)) {
      machine.tier.exited(linked);
    }
    long prim = frame.prims[Op.a(word)];
    Object ref =
        call && problem == null && returnsReference(linked, word) ? frame.refs[Op.a(word)] : null;
    Routine[] routines = rebuild(linked, frame, Op.d(word));
    Thrown thrown = null;
    if (call && problem instanceof NullOperand) {
      thrown =
          machine.throwables.nullAt(
              routines[routines.length - 1], linked.code.states()[Op.d(word)].pc());
    } else if (problem != null && (call || opcode == Op.INITIALIZE)) {
      if (!(problem instanceof Thrown guests)) {
        throw Interpreter.failure(routines[routines.length - 1], problem);
      }
      thrown = guests;
    }
    boolean returned = call;
    for (int level = routines.length - 1; ; level--) {
      Routine routine = routines[level];
      Frame rebuilt = machine.frameAt(frame.depth + level);
      if (thrown != null && !Interpreter.enterHandler(routine, rebuilt, thrown)) {
        if (level == 0) {
          throw thrown;
        }
        rebuilt.end(0);
        continue;
      }
      if (thrown == null && returned) {
        rebuilt.sp =
            PoolInstructions.pushResult(
                calleeAt(routine, rebuilt.pc), prim, ref, rebuilt, rebuilt.sp);
        rebuilt.pc++;
        ref = null;
      }
      frames++;
      if (level == 0) {
        // Interpreting a loop's frame from here would pile up host frames with every exit.
        return linked.code.loopPc() == Code.CALL_ENTRY
            ? machine.interpreter.resume(routine, frame)
            : 0;
      }
      try {
        prim = machine.interpreter.resume(routine, rebuilt);
        ref = rebuilt.takeResult();
        thrown = null;
        returned = true;
      } catch (Thrown next) {
        thrown = next;
      } finally {
        rebuilt.end(0);
      }
    }
  }

  /** Code leaves an index or a divisor to the host only where its profile saw no bad one. */
  private static boolean guessedWrong(int opcode, @Nullable RuntimeException problem) {
    boolean badOperand =
        problem instanceof IndexOutOfBoundsException || problem instanceof ArithmeticException;
    return opcode == Op.EXIT || (badOperand && opcode != Op.APPLY && opcode != Op.ASK);
  }

  private static boolean returnsReference(LinkedCode linked, long call) {
    return linked.links[Op.b(call)] instanceof Routine callee
        && callee.resultKind == Kinds.REFERENCE;
  }

  private static Routine calleeAt(Routine caller, int pc) {
    return (Routine) caller.module.pool().get(Body.operand(caller.body().instructions[pc]));
  }

  /** Fills the interpreter frames, and returns their routines, the outermost first. */
  private Routine[] rebuild(LinkedCode linked, Frame frame, int innermost) {
    Code code = linked.code;
    long[] prims = Arrays.copyOf(frame.prims, code.registers());
    @Nullable Object[] refs = Arrays.copyOf(frame.refs, code.registers());
    frame.end(linked.routine.argumentSlots);
    int levels = 0;
    for (int index = innermost; index >= 0; index = code.states()[index].caller()) {
      levels++;
    }
    Routine[] routines = new Routine[levels];
    for (int index = innermost; index >= 0; index = code.states()[index].caller()) {
      FrameState state = code.states()[index];
      Routine routine = (Routine) Objects.requireNonNull(linked.links[state.routine()]);
      routines[--levels] = routine;
      Frame rebuilt = machine.inlinedFrameAt(frame.depth + levels);
      rebuilt.begin(routine.body());
      rebuilt.pc = state.pc();
      rebuilt.sp = state.sp();
      rebuilt.profileWeight = 0;
      for (int value : state.values()) {
        int slot = FrameState.slot(value);
        int from = FrameState.index(value);
        switch (FrameState.source(value)) {
          case FrameState.PRIM_REGISTER -> rebuilt.prims[slot] = prims[from];
          case FrameState.REF_REGISTER -> rebuilt.refs[slot] = refs[from];
          case FrameState.CONSTANT -> rebuilt.prims[slot] = code.constants()[from];
          default -> rebuilt.refs[slot] = linked.links[from];
        }
      }
    }
    return routines;
  }
}
