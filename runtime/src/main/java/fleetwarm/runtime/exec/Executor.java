package fleetwarm.runtime.exec;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.code.JumpTable;
import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestArray;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.GuestObject;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Literal;
import fleetwarm.runtime.model.Native;
import fleetwarm.runtime.model.Routine;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs optimized code, local and cached alike.
 *
 * <p>The loop makes no checks of its own. A null, a bad index or a zero divisor makes the host
 * throw before anything has changed, and the {@link Deoptimizer} lets the interpreter do that
 * instruction again. The loop is kept small, because every start pays for the host's compiling it.
 */
@SuppressWarnings("NullAway") // As above: the host's null checks are the guest's.
final class Executor {
  private final Machine machine;
  private final Heap heap;

  Executor(Machine machine) {
    this.machine = machine;
    this.heap = machine.heap;
  }

  /**
   * Runs code to its routine's end. Code for a loop may instead hand its frame back to the
   * interpreter that entered it, which then finds {@code sp} not negative.
   */
  long run(LinkedCode linked, Frame frame) {

    linked.entries++;
    frame.reserve(linked.registers);
    System.arraycopy(linked.constants, 0, frame.prims, linked.firstConstant, linked.preloaded);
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

  /** Runs until a return, or until an exit, which sets {@code sp} to zero. */
  private long loop(LinkedCode linked, Frame frame) {
    long[] words = linked.words;
    Object[] links = linked.links;
    long[] p = frame.prims;
    Object[] r = frame.refs;
    int pc = 0;
    while (true) {
      frame.pc = pc;
      long word = words[pc++];
      int a = Op.a(word);
      int b = Op.b(word);
      int c = Op.c(word);
      switch (Op.opcode(word)) {
        case Op.MOVE -> p[a] = p[b];
        case Op.MOVE_REF -> r[a] = r[b];
        case Op.LOAD_OBJECT -> r[a] = links[b];
        case Op.LOAD_LITERAL -> r[a] = ((Literal) links[b]).value();
        case Op.GET_FIELD -> p[a] = ((GuestObject) r[b]).prims[c];
        case Op.GET_FIELD_REF -> r[a] = ((GuestObject) r[b]).refs[c];
        case Op.PUT_FIELD -> ((GuestObject) r[b]).prims[c] = p[a];
        case Op.PUT_FIELD_REF -> ((GuestObject) r[b]).refs[c] = r[a];
        case Op.GET_STATIC -> p[a] = ((Field) links[b]).prim();
        case IADD -> p[a] = Arithmetic.iadd(p[b], p[c]);
        case ISUB -> p[a] = Arithmetic.isub(p[b], p[c]);
        case IMUL -> p[a] = Arithmetic.imul(p[b], p[c]);
        case IDIV -> p[a] = Arithmetic.idiv(p[b], p[c]);
        case IREM -> p[a] = Arithmetic.irem(p[b], p[c]);
        case ISHL -> p[a] = Arithmetic.ishl(p[b], p[c]);
        case ISHR -> p[a] = Arithmetic.ishr(p[b], p[c]);
        case IUSHR -> p[a] = Arithmetic.iushr(p[b], p[c]);
        case LADD -> p[a] = Arithmetic.ladd(p[b], p[c]);
        case LSUB -> p[a] = Arithmetic.lsub(p[b], p[c]);
        case LMUL -> p[a] = Arithmetic.lmul(p[b], p[c]);
        case LDIV -> p[a] = Arithmetic.ldiv(p[b], p[c]);
        case LREM -> p[a] = Arithmetic.lrem(p[b], p[c]);
        case LSHL -> p[a] = Arithmetic.lshl(p[b], p[c]);
        case LSHR -> p[a] = Arithmetic.lshr(p[b], p[c]);
        case LUSHR -> p[a] = Arithmetic.lushr(p[b], p[c]);
        case LAND -> p[a] = Arithmetic.and(p[b], p[c]);
        case LOR -> p[a] = Arithmetic.or(p[b], p[c]);
        case LXOR -> p[a] = Arithmetic.xor(p[b], p[c]);
        case L2I -> p[a] = Arithmetic.l2i(p[b]);
        case DADD -> p[a] = Arithmetic.dadd(p[b], p[c]);
        case DSUB -> p[a] = Arithmetic.dsub(p[b], p[c]);
        case DMUL -> p[a] = Arithmetic.dmul(p[b], p[c]);
        case IALOAD -> p[a] = ((int[]) r[b])[(int) p[c]];
        case LALOAD -> p[a] = ((long[]) r[b])[(int) p[c]];
        case AALOAD -> r[a] = ((GuestArray) r[b]).elements[(int) p[c]];
        case FALOAD, DALOAD, BALOAD, CALOAD, SALOAD ->
            p[a] = Heap.loadUnchecked(Op.opcode(word), r[b], (int) p[c]);
        case FASTORE, DASTORE, BASTORE, CASTORE, SASTORE ->
            Heap.storeUnchecked(Op.opcode(word), r[b], (int) p[c], p[a]);
        case Op.ARRAY_LENGTH -> p[a] = heap.length(r[b]);
        case IASTORE -> ((int[]) r[b])[(int) p[c]] = (int) p[a];
        case LASTORE -> ((long[]) r[b])[(int) p[c]] = p[a];
        case IF_ICMPEQ -> pc = p[a] == p[b] ? Op.d(word) : pc;
        case IF_ICMPNE -> pc = p[a] != p[b] ? Op.d(word) : pc;
        case IF_ICMPLT -> pc = p[a] < p[b] ? Op.d(word) : pc;
        case IF_ICMPGE -> pc = p[a] >= p[b] ? Op.d(word) : pc;
        case IF_ACMPEQ -> pc = r[a] == r[b] ? Op.d(word) : pc;
        case IF_ACMPNE -> pc = r[a] != r[b] ? Op.d(word) : pc;
        case IFNULL -> pc = r[a] == null ? Op.d(word) : pc;
        case IFNONNULL -> pc = r[a] != null ? Op.d(word) : pc;
        case Op.JUMP -> pc = Op.d(word);
        case Op.SWITCH -> {
          JumpTable table = linked.code.tables()[b];
          pc = table.targets()[table.indexOf((int) p[a])];
        }
        case Op.APPLY -> p[a] = ((Native.Function) nativeAt(words[pc++], links)).apply(p[b], p[c]);
        case Op.ASK -> p[a] = ask((Native.Query) nativeAt(words[pc++], links), r[b], r[c], p[c]);
        case Op.CALL, Op.CALL_VIRTUAL -> {
          pc = call(words, pc, (Routine) links[b], frame);
          if (!linked.valid) {
            return exit(frame);
          }
        }
        case Op.RETURN_PRIM -> {
          return p[a];
        }
        case Op.RETURN_REF -> {
          return frame.answer(r[a]);
        }
        default -> {
          if (!other(word, linked, frame)) {
            return exit(frame);
          }
        }
      }
    }
  }

  private static long exit(Frame frame) {
    frame.sp = 0;
    return 0;
  }

  private static Native nativeAt(long word, Object[] links) {
    return ((Routine) links[Op.b(word)]).nativeCode();
  }

  private static long ask(
      Native.Query query, Object receiver, @Nullable Object other, long number) {
    return query.ask(Objects.requireNonNull(receiver), other, number);
  }

  /** Makes the call whose arguments start at {@code first}, and returns where they end. */
  private int call(long[] words, int first, Routine routine, Frame frame) {
    long call = words[first - 1];
    int depth = frame.depth + Op.c(call);
    Routine target = routine;
    if (Op.opcode(call) == Op.CALL_VIRTUAL) {
      Object receiver = machine.throwables.nonNull(frame.refs[Op.a(words[first])]);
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
    if (routine.resultKind == Kinds.REFERENCE) {
      frame.refs[Op.a(call)] = callee.result;
    } else if (routine.resultKind != Kinds.VOID) {
      frame.prims[Op.a(call)] = result;
    }
    return pc;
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
      case Op.GET_STATIC_REF -> r[a] = ((Field) links[b]).ref();
      case Op.PUT_STATIC -> {
        return ((Field) links[b]).setQuietly(p[a], null);
      }
      case Op.PUT_STATIC_REF -> {
        return ((Field) links[b]).setQuietly(0, r[a]);
      }
      case Op.NEW_OBJECT -> r[a] = new GuestObject((GuestModule) links[b]);
      case Op.NEW_ARRAY -> r[a] = heap.newArray((GuestModule) links[b], (int) p[c]);
      case Op.INSTANCE_OF -> p[a] = heap.isInstance(r[b], (GuestModule) links[c]) ? 1 : 0;
      case Op.CHECK_CAST -> {
        return r[a] == null || heap.isInstance(r[a], (GuestModule) links[b]);
      }
      case Op.CHECK_NULL -> {
        return r[a] != null;
      }
      case Op.TYPE_OF -> r[a] = machine.modules.typeOf(machine.throwables.nonNull(r[b]));
      case Op.INITIALIZE -> {
        machine.initialize((GuestModule) links[b], frame.depth + c);
        return linked.valid;
      }
      case AASTORE -> heap.storeRef(r[b], (int) p[c], r[a]);
      case Op.EXIT, Op.HAND_OVER -> {
        return false;
      }
      default -> p[a] = Arithmetic.apply(opcode, p[b], p[c]);
    }
    return true;
  }
}
