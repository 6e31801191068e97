package fleetwarm.runtime.model;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.exec.OperandStack;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of verification that a mix of stale jars can fail: code that takes one class for another
 * which it no longer extends, or which is not sure to be there. It follows each reference from
 * where a routine gets it to where the routine uses it or hands it on, so the optimizer may trust a
 * declared class.
 */
final class TypeFlow {
  private final Routine routine;
  private final Body body;
  private final ConstantPool pool;

  /** What is known so far at each target of a jump or handler, for the slots in use there. */
  private final @Nullable DeclaredTypes[][] atTargets;

  /** See {@link StackMap}. */
  private final @Nullable String[][] frames;

  private final BitSet pending = new BitSet();
  private final @Nullable DeclaredTypes[] slots;
  private int pc;
  private int sp;

  private TypeFlow(Routine routine, Body body, @Nullable String[][] frames) {
    this.frames = frames;
    this.routine = routine;
    this.body = body;
    this.pool = routine.module.pool();
    this.atTargets = new DeclaredTypes[body.instructions.length][];
    this.slots = new DeclaredTypes[body.slots];
  }

  /** Checks routines that never run too, since the stock JVM refuses a class as a whole. */
  static boolean passes(GuestModule module) {
    try {
      for (Routine routine : module.routines) {
        if (routine.hasBody()) {
          routine.checkTypes();
        }
      }
      return true;
    } catch (LinkException | IndexOutOfBoundsException | IllegalArgumentException e) {
      return false;
    }
  }

  /** Throws a {@code VerifyError}'s {@link LinkException} if the routine confuses two classes. */
  static void check(Routine routine, Body body, @Nullable String[][] frames) {
    if (Mentions.areSeveral(routine, body, frames)) {
      new TypeFlow(routine, body, frames).run();
    }
  }

  private void run() {
    for (Body.Handler handler : body.handlers) {
      if (handler.type() != null) {
        convert(handler.type(), "java/lang/Throwable");
      }
    }
    if (!routine.isStatic()) {
      slots[sp++] = DeclaredTypes.named(routine.module.name);
    }
    String descriptor = routine.descriptor;
    for (int at = 1; descriptor.charAt(at) != ')'; at = Routine.afterType(descriptor, at)) {
      push(descriptor, at);
    }
    sp = body.locals;
    follow(0);
    for (int target = pending.nextSetBit(0); target >= 0; target = pending.nextSetBit(0)) {
      pending.clear(target);
      sp = atTargets[target].length;
      System.arraycopy(atTargets[target], 0, slots, 0, sp);
      follow(target);
    }
  }

  /** Goes on to the end of a path, or to a target of a jump. */
  private void follow(int start) {
    for (pc = start; ; pc++) {
      if (pc != start && (atTargets[pc] != null || frames[pc] != null)) {
        reach(pc, slots, sp);
        return;
      }
      for (Body.Handler handler : body.handlers) {
        if (handler.covers(pc)) {
          @Nullable DeclaredTypes[] caught = Arrays.copyOf(slots, body.locals + 1);
          caught[body.locals] = handler.type() == null ? null : DeclaredTypes.named(handler.type());
          reach(handler.target(), caught, caught.length);
        }
      }
      if (!step(Body.opcode(body.instructions[pc]), Body.operand(body.instructions[pc]))) {
        return;
      }
    }
  }

  private void reach(int target, @Nullable DeclaredTypes[] arriving, int count) {
    @Nullable DeclaredTypes[] known = atTargets[target];
    @Nullable String[] frame = frames[target];
    if (known == null) {
      known = new DeclaredTypes[count];
      for (int i = 0; frame != null && i < count; i++) {
        String declared = frame[i];
        known[i] = declared == null ? null : DeclaredTypes.named(declared);
      }
      atTargets[target] = known;
      pending.set(target);
    }
    for (int i = 0; frame != null && i < count; i++) {
      String declared = frame[i];
      if (declared != null) {
        convertAll(arriving[i], declared);
      }
    }
    // Class files from before Java 6 have no frames, and neither have those of sites.
    for (int i = 0; frame == null && i < known.length; i++) {
      DeclaredTypes both = DeclaredTypes.union(known[i], arriving[i]);
      if (both != known[i]) {
        known[i] = both;
        pending.set(target);
      }
    }
  }

  /** Tells whether the path goes on with the next instruction. */
  private boolean step(int opcode, int operand) {
    switch (opcode) {
      case IRETURN, LRETURN, RETURN -> {}
      case ARETURN -> pop(routine.descriptor, routine.descriptor.indexOf(')') + 1);
      case ATHROW -> popAs("java/lang/Throwable");
      case GOTO -> reach(operand, slots, sp);
      case LOOKUPSWITCH -> {
        for (int target : body.tables[operand].targets()) {
          reach(target, slots, sp - 1);
        }
      }
      default -> {
        execute(opcode, operand);
        if (Body.isBranch(opcode)) {
          reach(operand, slots, sp);
        }
        return true;
      }
    }
    return false;
  }

  private void execute(int opcode, int operand) {
    switch (opcode) {
      case ALOAD -> slots[sp++] = slots[operand];
      case ASTORE -> slots[operand] = slots[--sp];
      case DUP, DUP_X1, DUP_X2, DUP2, DUP2_X1, DUP2_X2, SWAP ->
          sp = OperandStack.shuffle(opcode, slots, sp);
      case AALOAD -> slots[--sp - 1] = DeclaredTypes.elements(slots[sp - 1]);
      case NEW -> slots[sp++] = DeclaredTypes.named(pool.className(operand));
      case CHECKCAST -> slots[sp - 1] = DeclaredTypes.named(pool.className(operand));
      case ANEWARRAY -> slots[sp - 1] = DeclaredTypes.arrayOf(pool.className(operand));
      case MULTIANEWARRAY -> {
        sp -= operand >> 16 & 0xFF;
        slots[sp++] = DeclaredTypes.named(pool.className(operand & 0xFFFF));
      }
      case GETSTATIC -> push(pool.descriptor(operand), 0);
      case PUTSTATIC -> pop(pool.descriptor(operand), 0);
      case GETFIELD -> {
        popReceiver(operand);
        push(pool.descriptor(operand), 0);
      }
      case PUTFIELD -> {
        pop(pool.descriptor(operand), 0);
        popReceiver(operand);
      }
      case INVOKEVIRTUAL, INVOKESPECIAL, INVOKESTATIC -> call(opcode, operand);
      default -> {
        Operands operands = Operands.of(opcode, operand, pool);
        replace(operands.popped(), operands.pushed());
      }
    }
  }

  private void call(int opcode, int index) {
    String descriptor = pool.descriptor(index);
    int end = popArguments(descriptor, 1);
    if (opcode != INVOKESTATIC) {
      popReceiver(index);
    }
    push(descriptor, end + 1);
  }

  /** Pops the arguments from {@code at} on, the last one first, and returns where they end. */
  private int popArguments(String descriptor, int at) {
    if (descriptor.charAt(at) == ')') {
      return at;
    }
    int end = popArguments(descriptor, Routine.afterType(descriptor, at));
    pop(descriptor, at);
    return end;
  }

  private void replace(int popped, int primitives) {
    sp -= popped;
    for (int i = 0; i < primitives; i++) {
      slots[sp++] = null;
    }
  }

  private void push(String descriptor, int at) {
    char kind = Kinds.of(descriptor.charAt(at));
    if (kind == Kinds.REFERENCE) {
      slots[sp++] = DeclaredTypes.named(DeclaredTypes.nameAt(descriptor, at));
    } else {
      replace(0, Kinds.slots(kind));
    }
  }

  private void pop(String descriptor, int at) {
    char kind = Kinds.of(descriptor.charAt(at));
    if (kind == Kinds.REFERENCE && slots[sp - 1] != null) {
      popAs(DeclaredTypes.nameAt(descriptor, at));
    } else {
      sp -= Kinds.slots(kind);
    }
  }

  private void popReceiver(int member) {
    popAs(pool.className(pool.ownerIndex(member)));
  }

  private void popAs(String wanted) {
    convertAll(slots[--sp], wanted);
  }

  private void convertAll(@Nullable DeclaredTypes types, String wanted) {
    for (DeclaredTypes given = types; given != null; given = given.rest) {
      convert(given.name, wanted);
    }
  }

  /** As on the stock JVM, anything passes for an interface: each call checks that for itself. */
  private void convert(String given, String wanted) {
    if (given.equals(wanted) || wanted.equals("java/lang/Object")) {
      return;
    } else if (given.startsWith("[") && wanted.startsWith("[")) {
      convert(DeclaredTypes.nameAt(given, 1), DeclaredTypes.nameAt(wanted, 1));
      return;
    }
    Modules modules = routine.module.modules;
    GuestModule target = modules.settled(wanted);
    GuestModule source = target == null || target.isInterface() ? target : modules.settled(given);
    if ((target != null && source != null)
        ? !source.isSubtypeOf(target)
        : (routine.module.siteHost == null && (isStranger(wanted) || isStranger(given)))) {
      String confusion = (given + " for " + wanted).replace('/', '.');
      throw new LinkException(
          "VerifyError", routine + " fails verification: it takes " + confusion);
    }
  }

  /**
   * Such a class is a plugin or missing, so only the stock JVM's verifier can tell, in its time.
   */
  private boolean isStranger(String name) {
    return !name.startsWith("java/")
        && !name.startsWith("[")
        && routine.module.modules.settled(name) == null;
  }
}
