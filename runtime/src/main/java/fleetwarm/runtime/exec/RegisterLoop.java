package fleetwarm.runtime.exec;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestArray;
import fleetwarm.runtime.model.GuestObject;
import fleetwarm.runtime.model.Literal;

/**
 * The {@link Executor}'s inner loop: the instructions that need no call in the host.
 *
 * <p>One call anywhere in a loop makes the host's compiler keep the loop's variables on the stack,
 * which more than doubles the cost of every instruction. So whatever needs one ends this loop.
 *
 * <p>It makes no checks of its own. A null, a bad index or a zero divisor makes the host throw
 * before anything has changed, and the interpreter then does that instruction again.
 */
@SuppressWarnings("NullAway") // As above: the host's null checks are the guest's.
final class RegisterLoop {
  private RegisterLoop() {}

  /** Runs from {@code frame.pc}, and stops with that at an instruction which it leaves undone. */
  static void run(long[] words, Object[] links, Frame frame) {
    long[] p = frame.prims;
    Object[] r = frame.refs;
    int pc = frame.pc;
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
        case Op.LOAD_LITERAL -> {
          String interned = ((Literal) links[b]).valueIfEvaluated();
          if (interned == null) {
            return;
          }
          r[a] = interned;
        }
        case Op.GET_FIELD -> p[a] = ((GuestObject) r[b]).prims[c];
        case Op.GET_FIELD_REF -> r[a] = ((GuestObject) r[b]).refs[c];
        case Op.PUT_FIELD -> ((GuestObject) r[b]).prims[c] = p[a];
        case Op.PUT_FIELD_REF -> ((GuestObject) r[b]).refs[c] = r[a];
        case Op.GET_STATIC -> p[a] = ((Field) links[b]).prim();
        case Op.GET_STATIC_REF -> r[a] = ((Field) links[b]).ref();
        case Op.CHECK_NULL -> {
          if (r[a] == null) {
            return;
          }
        }
        case Op.CHECK_CAST -> {
          if (!(r[a] instanceof GuestObject object && object.module == links[b])) {
            return;
          }
        }
        case Op.TYPE_OF -> {
          if (!(r[b] instanceof GuestObject object)) {
            return;
          }
          r[a] = object.module;
        }
        case Op.ARRAY_LENGTH -> p[a] = Heap.lengthOf(r[b]);
        case Op.STRING_LENGTH -> p[a] = ((String) r[b]).length();
        case Op.STRING_CHAR -> p[a] = ((String) r[b]).charAt((int) p[c]);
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
        case DADD -> p[a] = Arithmetic.dadd(p[b], p[c]);
        case DSUB -> p[a] = Arithmetic.dsub(p[b], p[c]);
        case DMUL -> p[a] = Arithmetic.dmul(p[b], p[c]);
        case L2I -> p[a] = Arithmetic.l2i(p[b]);
        case IALOAD -> p[a] = ((int[]) r[b])[(int) p[c]];
        case LALOAD -> p[a] = ((long[]) r[b])[(int) p[c]];
        case AALOAD -> r[a] = ((GuestArray) r[b]).elements[(int) p[c]];
        case FALOAD, DALOAD, BALOAD, CALOAD, SALOAD ->
            p[a] = Heap.load(Op.opcode(word), r[b], (int) p[c]);
        case IASTORE -> ((int[]) r[b])[(int) p[c]] = (int) p[a];
        case LASTORE, FASTORE, DASTORE, BASTORE, CASTORE, SASTORE ->
            Heap.store(Op.opcode(word), r[b], (int) p[c], p[a]);
        case IF_ICMPEQ -> pc = p[a] == p[b] ? Op.d(word) : pc;
        case IF_ICMPNE -> pc = p[a] != p[b] ? Op.d(word) : pc;
        case IF_ICMPLT -> pc = p[a] < p[b] ? Op.d(word) : pc;
        case IF_ICMPGE -> pc = p[a] >= p[b] ? Op.d(word) : pc;
        case IF_ACMPEQ -> pc = r[a] == r[b] ? Op.d(word) : pc;
        case IF_ACMPNE -> pc = r[a] != r[b] ? Op.d(word) : pc;
        case IFNULL -> pc = r[a] == null ? Op.d(word) : pc;
        case IFNONNULL -> pc = r[a] != null ? Op.d(word) : pc;
        case Op.JUMP -> pc = Op.d(word);
        default -> {
          return;
        }
      }
    }
  }
}
