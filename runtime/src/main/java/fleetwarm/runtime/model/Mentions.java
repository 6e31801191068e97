package fleetwarm.runtime.model;

import static org.objectweb.asm.Opcodes.*;

import org.jspecify.annotations.Nullable;

/**
 * The classes that a routine's references can be declared or used as. It takes two to confuse them,
 * and counting them costs a start much less than {@link TypeFlow} does.
 */
final class Mentions {
  /** So many descriptors are recognized when they come again. */
  private static final int REMEMBERED = 32;

  private final ConstantPool pool;
  private @Nullable String first;
  private boolean several;
  private int lastOwner;

  private Mentions(ConstantPool pool) {
    this.pool = pool;
  }

  static boolean areSeveral(Routine routine, Body body, @Nullable String[][] frames) {
    Mentions mentions = new Mentions(routine.module.pool());
    mentions.addDescriptor(routine.descriptor);
    for (Body.Handler handler : body.handlers) {
      if (handler.type() != null && !handler.type().startsWith("java/")) {
        return true; // It is taken for a Throwable.
      } else if (handler.type() != null) {
        mentions.add(handler.type());
      }
    }
    for (@Nullable String[] frame : frames) {
      if (frame != null) {
        mentions.addFrame(frame, routine.isStatic() ? 0 : 1);
      }
    }
    mentions.addInstructions(routine, body.instructions);
    return mentions.several;
  }

  private void addInstructions(Routine routine, int[] instructions) {
    int[] seen = new int[REMEMBERED];
    for (int instruction : instructions) {
      int opcode = Body.opcode(instruction);
      int operand = Body.operand(instruction);
      if (opcode >= GETSTATIC && opcode <= INVOKESTATIC) {
        int descriptor = pool.descriptorIndex(operand);
        if (seen[descriptor % REMEMBERED] != descriptor) {
          seen[descriptor % REMEMBERED] = descriptor;
          addDescriptor(pool.utf8(descriptor));
        }
        if (opcode > PUTSTATIC && opcode != INVOKESTATIC) {
          addOwner(pool.ownerIndex(operand));
        }
      } else if (instruction == ALOAD && !routine.isStatic()) {
        add(routine.module.name);
      } else if (opcode == ATHROW) {
        add("java/lang/Throwable");
      } else if (opcode == NEW
          || opcode == CHECKCAST
          || opcode == ANEWARRAY
          || opcode == MULTIANEWARRAY) {
        add(pool.className(operand & 0xFFFF));
      }
    }
  }

  private void addFrame(@Nullable String[] frame, int firstSlot) {
    for (int slot = firstSlot; slot < frame.length; slot++) {
      String declared = frame[slot];
      if (declared != null) {
        add(declared);
      }
    }
  }

  private void addOwner(int index) {
    if (index != lastOwner) {
      lastOwner = index;
      add(pool.className(index));
    }
  }

  private void addDescriptor(String descriptor) {
    for (int at = descriptor.indexOf('L'); at >= 0; ) {
      int end = Routine.afterType(descriptor, at);
      add(descriptor.substring(at + 1, end - 1));
      at = descriptor.indexOf('L', end);
    }
  }

  /** Every class extends {@code Object}, and none ever extended {@code String}. */
  private void add(String name) {
    if (name.startsWith("[")) {
      addDescriptor(name);
    } else if (!name.equals("java/lang/Object") && !name.equals("java/lang/String")) {
      several |= first != null && !first.equals(name);
      first = name;
    }
  }
}
