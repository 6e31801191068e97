package fleetwarm.runtime.exec;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.ConstantPool;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.Literal;
import fleetwarm.runtime.model.Provenance;
import fleetwarm.runtime.model.Routine;
import org.jspecify.annotations.Nullable;

/**
 * The interpreter's instructions that name a constant, field, routine or type. A method that takes
 * the first free slot returns the new one.
 */
final class PoolInstructions {
  private final Machine machine;
  private final Provenance provenance;

  PoolInstructions(Machine machine) {
    this.machine = machine;
    this.provenance = machine.modules.provenance;
  }

  int constant(Object entry, Frame frame, int sp) {
    if (entry instanceof ConstantPool.Primitive primitive) {
      frame.prims[sp] = primitive.bits();
      return sp + Kinds.slots(primitive.kind());
    }
    frame.refs[sp] = entry instanceof Literal literal ? literal.value() : (GuestModule) entry;
    return sp + 1;
  }

  /** Reads or writes a static. An instance field is only checked, and left to {@link StackLoop}. */
  void field(int opcode, Object entry, Routine routine, Frame frame) {
    Field field = (Field) entry;
    if (field.isStatic() != (opcode <= PUTSTATIC)) {
      throw incompatible(field);
    }
    if ((opcode == PUTSTATIC || opcode == PUTFIELD) && field.refusesWritesFrom(routine.module)) {
      throw machine.throwables.make(
          "IllegalAccessError", routine.module + " writes the final " + field);
    }
    if (field.isStatic()) {
      machine.initialize(field.module, frame.depth);
      if (opcode == GETSTATIC) {
        provenance.readStatic(field);
        frame.sp = StackLoop.getStaticField(field, frame.prims, frame.refs, frame.sp);
      } else {
        putStatic(field, routine, frame);
      }
      frame.pc++;
    }
  }

  private void putStatic(Field field, Routine routine, Frame frame) {
    frame.sp -= Kinds.slots(field.kind);
    boolean reference = field.kind == Kinds.REFERENCE;
    field.set(reference ? 0 : frame.prims[frame.sp], reference ? frame.refs[frame.sp] : null);
    frame.refs[frame.sp] = null;
    // Java assigns no final in a loop, whose next trip would depend on what has been read.
    if (frame.sp == 0 && field.isFinal() && routine.name.equals("<clinit>")) {
      provenance.forget();
    }
  }

  int invoke(int opcode, Routine resolved, Body caller, Frame frame, int sp) {
    if (resolved.isStatic() != (opcode == INVOKESTATIC)) {
      throw incompatible(resolved);
    }
    int first = sp - resolved.argumentSlots;
    Routine target = resolved;
    if (opcode == INVOKESTATIC) {
      machine.initialize(resolved.module, frame.depth);
    } else if (opcode == INVOKEVIRTUAL) {
      GuestModule type = machine.modules.typeOf(NullOperand.check(frame.refs[first]));
      caller.countReceiver(frame.pc, type);
      target = machine.select(resolved, type);
    }
    Frame callee = machine.frameAt(frame.depth + 1);
    callee.reserve(resolved.argumentSlots);
    for (int slot = first; slot < sp; slot++) {
      callee.prims[slot - first] = frame.prims[slot];
      callee.refs[slot - first] = frame.refs[slot];
      frame.refs[slot] = null;
    }
    return pushResult(target, machine.call(target, callee), callee.takeResult(), frame, first);
  }

  /** Pushes what {@code callee} returned, once its arguments are gone from the operands. */
  static int pushResult(Routine callee, long prim, @Nullable Object ref, Frame frame, int sp) {
    int at = callee.isFactory() ? sp - 1 : sp;
    if (callee.resultKind == Kinds.REFERENCE) {
      frame.refs[at] = ref;
    } else {
      frame.prims[at] = prim;
    }
    return at + Kinds.slots(callee.resultKind);
  }

  int allocate(int opcode, ConstantPool pool, int operand, Frame frame, int sp) {
    GuestModule type =
        switch (opcode) {
          case NEW -> instantiable((GuestModule) pool.get(operand), frame);
          case NEWARRAY -> machine.modules.require(Heap.primitiveArrayName(operand));
          case ANEWARRAY -> machine.modules.arrayOf((GuestModule) pool.get(operand));
          default -> (GuestModule) pool.get(operand & 0xFFFF);
        };
    int dimensions = opcode == NEW ? 0 : opcode == MULTIANEWARRAY ? operand >> 16 & 0xFF : 1;
    int at = sp - dimensions;
    if (!type.hostValued) { // Otherwise the constructor makes it.
      Object made = make(type, frame, at, sp);
      machine.admit(made);
      frame.refs[at] = made;
    }
    return at + 1;
  }

  private Object make(GuestModule type, Frame frame, int from, int to) {
    for (boolean first = true; ; first = false) {
      try {
        return from < to
            ? machine.heap.newArrays(type, frame.prims, from, to)
            : machine.heap.newObject(type);
      } catch (OutOfMemoryError e) {
        machine.makeRoom(e, first);
      }
    }
  }

  private GuestModule instantiable(GuestModule type, Frame frame) {
    if (type.is(ACC_ABSTRACT | ACC_INTERFACE)) {
      throw machine.throwables.make("InstantiationError", type.toString());
    } else if (!type.hostValued) {
      machine.initialize(type, frame.depth);
    }
    return type;
  }

  void testType(int opcode, ConstantPool pool, int operand, Frame frame, int top) {
    Object value = frame.refs[top];
    if (opcode == INSTANCEOF) {
      frame.prims[top] =
          value != null && machine.heap.isInstance(value, (GuestModule) pool.get(operand)) ? 1 : 0;
      frame.refs[top] = null;
    } else if (value != null) {
      machine.heap.checkCast(value, (GuestModule) pool.get(operand));
    }
  }

  private Thrown incompatible(Object member) {
    return machine.throwables.make("IncompatibleClassChangeError", member.toString());
  }
}
