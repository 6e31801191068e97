package fleetwarm.runtime.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the classes that a routine declares for its slots where paths meet (JVMS 4.7.4). */
final class StackMap {
  // The kinds of frame.
  private static final int ONE_OPERAND = 64;
  private static final int FAR_ONE_OPERAND = 247;
  private static final int FAR_SAME = 251;
  private static final int FULL = 255;

  // The kinds of value.
  private static final int DOUBLE = 3;
  private static final int LONG = 4;
  private static final int OBJECT = 7;
  private static final int UNINITIALIZED = 8;

  /** A value is a class's name or null for each of its slots. */
  private static final @Nullable String[] NARROW = {null};

  private static final @Nullable String[] WIDE = {null, null};

  private final ConstantPool pool;
  private final List<@Nullable String[]> locals = new ArrayList<>();
  private final List<@Nullable String[]> operands = new ArrayList<>();
  private int at;

  StackMap(Routine routine, int attribute) {
    pool = routine.module.pool();
    at = attribute;
    if (!routine.isStatic()) {
      locals.add(new String[] {routine.module.name});
    }
    String descriptor = routine.descriptor;
    for (int i = 1; descriptor.charAt(i) != ')'; i = Routine.afterType(descriptor, i)) {
      char kind = Kinds.of(descriptor.charAt(i));
      if (kind == Kinds.REFERENCE) {
        locals.add(new String[] {DeclaredTypes.nameAt(descriptor, i)});
      } else {
        locals.add(kind == Kinds.WIDE ? WIDE : NARROW);
      }
    }
  }

  /** Sets the frame of each instruction that has one, given the instruction at each offset. */
  void read(@Nullable String[][] frames, Body body, int[] indexAt) {
    int offset = -1;
    for (int left = u16(); left > 0; left--) {
      offset += 1 + nextFrame();
      @Nullable String[] frame = new String[body.slots];
      copy(locals, frame, 0);
      copy(operands, frame, body.locals);
      frames[indexAt[offset]] = frame;
    }
  }

  /** Returns its distance from the one before. */
  private int nextFrame() {
    int kind = pool.reader.readByte(at++);
    int distance = kind < FAR_ONE_OPERAND ? kind % ONE_OPERAND : u16();
    operands.clear();
    if (kind == FULL) {
      locals.clear();
      readValues(u16(), locals);
      readValues(u16(), operands);
    } else if (kind >= FAR_SAME) {
      readValues(kind - FAR_SAME, locals);
    } else if (kind > FAR_ONE_OPERAND) {
      for (int dropped = kind; dropped < FAR_SAME; dropped++) {
        locals.remove(locals.size() - 1);
      }
    } else if (kind >= ONE_OPERAND) {
      readValues(1, operands);
    }
    return distance;
  }

  private void readValues(int count, List<@Nullable String[]> values) {
    for (int i = 0; i < count; i++) {
      int kind = pool.reader.readByte(at++);
      if (kind == OBJECT) {
        values.add(new String[] {pool.className(u16())});
      } else {
        values.add(kind == LONG || kind == DOUBLE ? WIDE : NARROW);
        at += kind == UNINITIALIZED ? 2 : 0;
      }
    }
  }

  private static void copy(List<@Nullable String[]> values, @Nullable String[] frame, int first) {
    for (int i = 0, slot = first; i < values.size(); slot += values.get(i++).length) {
      frame[slot] = values.get(i)[0];
    }
  }

  private int u16() {
    at += 2;
    return pool.reader.readUnsignedShort(at - 2);
  }
}
