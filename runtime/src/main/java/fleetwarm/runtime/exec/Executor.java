package fleetwarm.runtime.exec;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.code.JumpTable;
import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Literal;
import fleetwarm.runtime.model.Native;
import fleetwarm.runtime.model.Provenance;
import fleetwarm.runtime.model.Routine;
import java.util.Objects;

/**
 * Runs optimized code, local and cached alike.
 *
 * <p>{@link RegisterLoop} runs the plain instructions, and this class the rest. Whatever fails
 * leaves through the {@link Deoptimizer}.
 */
@SuppressWarnings("NullAway") // The host's null checks are the guest's.
final class Executor {
  private final Machine machine;
  private final Heap heap;
  private final Provenance provenance;

  Executor(Machine machine) {
    this.machine = machine;
    this.heap = machine.heap;
    this.provenance = machine.modules.provenance;
  }

  /**
   * Runs code to its routine's end. Code for a loop may instead hand its frame back to the
   * interpreter that entered it, which then finds {@code sp} not negative.
   */
  long run(LinkedCode linked, Frame frame) {
    if (provenance.isClean()) {
      reportStatics(linked);
    }
    linked.entries++;
    frame.begin(linked);
    System.arraycopy(linked.constants, 0, frame.prims, linked.firstConstant, linked.preloaded);
    frame.pc = 0;
    frame.sp = -1;
    RuntimeException problem = null;
    try {
      long result = loop(linked, frame);
      if (frame.sp < 0) {
        return result;
      }
    } catch (RuntimeException e) {
      problem = e;
    }
    return machine.deoptimizer.leave(linked, frame, problem);
  }

  /** Counts all of the code's statics as read, so that the instructions need report nothing. */
  private void reportStatics(LinkedCode linked) {
    for (int i = 0; i < linked.statics.size(); i++) {
      provenance.readStatic(linked.statics.get(i));
    }
  }

  /** Runs until a return, or until an exit, which sets {@code sp} to zero. */
  private long loop(LinkedCode linked, Frame frame) {
    long[] words = linked.words;
    Object[] links = linked.links;
    while (true) {
      RegisterLoop.run(words, links, frame);
      int pc = frame.pc;
      long word = words[pc++];
      switch (Op.opcode(word)) {
        case Op.RETURN_PRIM -> {
          return frame.prims[Op.a(word)];
        }
        case Op.RETURN_REF -> {
          return frame.answer(frame.refs[Op.a(word)]);
        }
        case Op.CALL, Op.CALL_VIRTUAL -> {
          pc = call(words, pc, (Routine) links[Op.b(word)], frame);
          if (!mayGoOn(linked, frame)) {
            return exit(frame);
          }
        }
        case Op.APPLY, Op.ASK -> applyNative(word, (Routine) links[Op.b(words[pc++])], frame);
        case Op.SWITCH -> {
          JumpTable table = linked.code.tables()[Op.b(word)];
          pc = table.targets()[table.indexOf((int) frame.prims[Op.a(word)])];
        }
        default -> {
          if (!other(word, linked, frame)) {
            return exit(frame);
          }
        }
      }
      frame.pc = pc;
    }
  }

  /** During a call the code may have been discarded, or the frame told to {@link #exit}. */
  private static boolean mayGoOn(LinkedCode linked, Frame frame) {
    return linked.valid && frame.sp < 0;
  }

  static long exit(Frame frame) {
    frame.sp = 0;
    return 0;
  }

  private static void applyNative(long word, Routine routine, Frame frame) {
    long[] p = frame.prims;
    Object[] r = frame.refs;
    int b = Op.b(word);
    int c = Op.c(word);
    p[Op.a(word)] =
        routine.nativeCode() instanceof Native.Query query
            ? query.ask(Objects.requireNonNull(r[b]), r[c], p[c])
            : ((Native.Function) routine.nativeCode()).apply(p[b], p[c]);
  }

  /** Makes the call whose arguments start at {@code first}, and returns where they end. */
  private int call(long[] words, int first, Routine routine, Frame frame) {
    long call = words[first - 1];
    int depth = frame.depth + Op.c(call);
    Routine target = routine;
    if (Op.opcode(call) == Op.CALL_VIRTUAL) {
      Object receiver = NullOperand.check(frame.refs[Op.a(words[first])]);
      target = machine.select(routine, machine.modules.typeOf(receiver));
    } else if (routine.isStatic()) {
      machine.initialize(routine.module, depth);
    }
    Frame callee = machine.frameAt(depth + 1);
    callee.reserve(routine.argumentSlots);
    int pc = first;
    for (; ; pc++) {
      long word = words[pc];
      if (Op.opcode(word) == Op.ARGUMENT) {
        callee.prims[Op.b(word)] = frame.prims[Op.a(word)];
      } else if (Op.opcode(word) == Op.ARGUMENT_REF) {
        callee.refs[Op.b(word)] = frame.refs[Op.a(word)];
      } else {
        break;
      }
    }
    long result = machine.call(target, callee);
    Object reference = callee.takeResult();
    if (routine.resultKind == Kinds.REFERENCE) {
      frame.refs[Op.a(call)] = reference;
    } else if (routine.resultKind != Kinds.VOID) {
      frame.prims[Op.a(call)] = result;
    }
    return pc;
  }

  private Object allocate(int opcode, GuestModule type, long[] p, int length) {
    try {
      return opcode == Op.NEW_OBJECT ? heap.tryObject(type) : heap.tryArray(type, (int) p[length]);
    } catch (OutOfMemoryError e) {
      return null;
    }
  }

  /** Runs one of the less frequent or more expensive instructions, and tells whether to go on. */
  private boolean other(long word, LinkedCode linked, Frame frame) {
    Object[] links = linked.links;
    long[] p = frame.prims;
    Object[] r = frame.refs;
    int opcode = Op.opcode(word);
    int a = Op.a(word);
    int b = Op.b(word);
    int c = Op.c(word);
    switch (opcode) {
      case Op.LOAD_LITERAL -> r[a] = ((Literal) links[b]).value();
      case Op.PUT_STATIC -> {
        return ((Field) links[b]).setQuietly(p[a], null);
      }
      case Op.PUT_STATIC_REF -> {
        return ((Field) links[b]).setQuietly(0, r[a]);
      }
      case Op.NEW_OBJECT, Op.NEW_ARRAY -> {
        Object made = allocate(opcode, (GuestModule) links[b], p, c);
        if (made == null) {
          return false; // The interpreter tries again, without the dead registers.
        }
        r[a] = made;
      }
      case Op.INSTANCE_OF -> p[a] = heap.isInstance(r[b], (GuestModule) links[c]) ? 1 : 0;
      case Op.CHECK_CAST -> {
        return r[a] == null || heap.isInstance(r[a], (GuestModule) links[b]);
      }

      case Op.TYPE_OF -> r[a] = machine.modules.typeOf(NullOperand.check(r[b]));
      case Op.INITIALIZE -> {
        machine.initialize((GuestModule) links[b], frame.depth + c);
        return mayGoOn(linked, frame);
      }
      case AASTORE -> heap.storeRef(r[b], (int) p[c], r[a]);
      case Op.EXIT, Op.HAND_OVER, Op.CHECK_NULL -> {
        return false;
      }
      default -> p[a] = Arithmetic.apply(opcode, p[b], p[c]);
    }
    return true;
  }
}
