package fleetwarm.runtime.model;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.JumpTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;

/**
 * Turns one routine's {@code Code} attribute into a {@link Body}. It reads at offsets because ASM's
 * visitors go through the whole class each time, and a start decodes few of a module's routines.
 */
final class BodyDecoder {
  // The forms that ASM's Opcodes leaves out.
  private static final int LDC_W = 19;
  private static final int LDC2_W = 20;
  private static final int ILOAD_0 = 26;
  private static final int ISTORE_0 = 59;
  private static final int WIDE = 196;
  private static final int GOTO_W = 200;

  private static final int LOCAL_VARIABLE_BYTES = 10;
  private static final int MAX_OPERAND = Integer.MAX_VALUE >> 8;

  /** From the order int, long, float, double, reference to the opcode that moves that size. */
  private static final int[] BY_SIZE = {0, 1, 0, 1, 4};

  /**
   * Room above the operands for a swap or a conversion, and for reading the absent operand of a
   * negation.
   */
  private static final int SPARE_SLOTS = 1;

  private final Routine routine;
  private final ClassReader reader;
  private final int attribute;
  private final int start;
  private final List<JumpTable> tables = new ArrayList<>();
  private int[] out = {};
  private int size;

  /** The instruction at each offset of the bytecode, or -1. */
  private int[] indexAt = {};

  private int at;
  private boolean branches;

  BodyDecoder(Routine routine, int attribute) {
    this.routine = routine;
    this.reader = routine.module.pool().reader;
    this.attribute = attribute;
    this.start = attribute + 8;
  }

  Body decode(boolean checksTypes) {
    try {
      Body body = read();
      if (checksTypes) {
        TypeFlow.check(routine, body, frames(body));
      }
      return body;
    } catch (IndexOutOfBoundsException | IllegalArgumentException | NegativeArraySizeException e) {
      throw damaged();
    }
  }

  private @Nullable String[][] frames(Body body) {
    @Nullable String[][] frames = new String[size][];
    int table = routine.module.pool().findAttribute(at, "StackMapTable");
    if (table != 0) {
      new StackMap(routine, table).read(frames, body, indexAt);
    }
    return frames;
  }

  /** Returns what {@code javac -g} has noted as the name of a local at an instruction. */
  @Nullable String localName(int pc, int slot) {
    read();
    ConstantPool pool = routine.module.pool();
    int table = pool.findAttribute(at, "LocalVariableTable");
    for (int i = 0; table != 0 && i < reader.readUnsignedShort(table); i++) {
      int row = table + 2 + LOCAL_VARIABLE_BYTES * i;
      int from = reader.readUnsignedShort(row);
      int to = from + reader.readUnsignedShort(row + 2);
      if (reader.readUnsignedShort(row + 8) == slot && indexAt[from] <= pc && pc <= indexAt[to]) {
        return pool.text(row + 4);
      }
    }
    return null;
  }

  private Body read() {
    int length = routine.bytecodeSize();
    if (length > Character.MAX_VALUE) {
      throw damaged();
    }
    out = new int[length];
    indexAt = new int[length + 1];
    Arrays.fill(indexAt, -1);
    for (at = start; at < start + length; ) {
      indexAt[at - start] = size;
      instruction(at - start, u8());
    }
    indexAt[length] = size;
    retarget();
    int locals = reader.readUnsignedShort(attribute + 2);
    return new Body(
        Arrays.copyOf(out, size),
        locals,
        locals + reader.readUnsignedShort(attribute) + SPARE_SLOTS,
        tables.toArray(new JumpTable[0]),
        handlers(),
        branches);
  }

  private static int checked(int operand) {
    if (operand > MAX_OPERAND) {
      throw LinkException.unsupported("a class file of more than 8 MB");
    }
    return operand;
  }

  private void instruction(int offset, int opcode) {
    if (opcode >= ILOAD_0 && opcode < IALOAD) {
      emit(ILOAD + BY_SIZE[(opcode - ILOAD_0) / 4], (opcode - ILOAD_0) % 4);
    } else if (opcode >= ISTORE_0 && opcode < IASTORE) {
      emit(ISTORE + BY_SIZE[(opcode - ISTORE_0) / 4], (opcode - ISTORE_0) % 4);
    } else if (opcode >= ICONST_M1 && opcode <= ICONST_5) {
      emit(SIPUSH, opcode - ICONST_0);
    } else if (isJump(opcode)) {
      branches |= opcode != GOTO;
      emit(opcode, offset + (short) u16());
    } else {
      otherInstruction(offset, opcode);
    }
  }

  private void otherInstruction(int offset, int opcode) {
    switch (opcode) {
      case LCONST_0, LCONST_1 -> emit(LCONST_0, opcode - LCONST_0);
      case FCONST_0, FCONST_1, FCONST_2 -> emit(FCONST_0, opcode - FCONST_0);
      case DCONST_0, DCONST_1 -> emit(DCONST_0, opcode - DCONST_0);
      case BIPUSH -> emit(SIPUSH, (byte) u8());
      case SIPUSH -> emit(SIPUSH, (short) u16());
      case LDC -> emit(LDC, u8());
      case LDC_W, LDC2_W -> emit(LDC, u16());
      case ILOAD, LLOAD, FLOAD, DLOAD, ALOAD, ISTORE, LSTORE, FSTORE, DSTORE, ASTORE ->
          local(opcode, u8());
      case IINC -> increment(u8(), (byte) u8());
      case WIDE -> {
        int widened = u8();
        if (widened == IINC) {
          increment(u16(), (short) u16());
        } else {
          local(widened, u16());
        }
      }
      case GOTO_W -> emit(GOTO, offset + s32());
      case TABLESWITCH, LOOKUPSWITCH -> table(offset, opcode == TABLESWITCH);
      case IRETURN, LRETURN, FRETURN, DRETURN, ARETURN ->
          emit(IRETURN + BY_SIZE[opcode - IRETURN], 0);
      case GETSTATIC, PUTSTATIC, GETFIELD, PUTFIELD, NEW, ANEWARRAY, CHECKCAST, INSTANCEOF ->
          emit(opcode, u16());
      case INVOKEVIRTUAL, INVOKESTATIC -> emit(opcode, u16());
      case INVOKEINTERFACE -> {
        emit(INVOKEVIRTUAL, u16());
        at += 2;
      }
      case INVOKESPECIAL, INVOKEDYNAMIC -> {
        int operand = checked(routine.module.pool().operand(start + offset));
        emit(opcode == INVOKESPECIAL ? opcode : INVOKESTATIC, operand);
        at += opcode == INVOKESPECIAL ? 2 : 4;
      }
      case NEWARRAY -> emit(opcode, u8());
      case MULTIANEWARRAY -> emit(opcode, u16() | u8() << 16);
      case JSR, RET -> throw damaged();
      default -> {
        if (opcode > MONITOREXIT) {
          throw damaged();
        }
        emit(opcode, 0);
      }
    }
  }

  private void local(int opcode, int slot) {
    int family = opcode < ISTORE ? ILOAD : ISTORE;
    emit(family + BY_SIZE[opcode - family], slot);
  }

  private void increment(int slot, int amount) {
    emit(IINC, slot);
    emit(NOP, amount);
  }

  private void table(int offset, boolean dense) {
    at = start + ((offset + 4) & ~3);
    int otherwise = offset + s32();
    int low = dense ? s32() : 0;
    int count = dense ? s32() - low + 1 : s32();
    if (count > out.length) {
      throw damaged();
    }
    int[] keys = new int[count];
    int[] targets = new int[count + 1];
    for (int i = 0; i < count; i++) {
      keys[i] = dense ? low + i : s32();
      targets[i] = offset + s32();
    }
    targets[count] = otherwise;
    emit(LOOKUPSWITCH, tables.size());
    tables.add(new JumpTable(keys, targets));
  }

  private void retarget() {
    for (int i = 0; i < size; i++) {
      int opcode = Body.opcode(out[i]);
      if (isJump(opcode)) {
        out[i] = opcode | target(Body.operand(out[i])) << 8;
      }
    }
    for (JumpTable table : tables) {
      int[] targets = table.targets();
      for (int i = 0; i < targets.length; i++) {
        targets[i] = target(targets[i]);
      }
    }
  }

  private int target(int offset) {
    if (indexAt[offset] < 0) {
      throw damaged();
    }
    return indexAt[offset];
  }

  private Body.Handler[] handlers() {
    Body.Handler[] handlers = new Body.Handler[u16()];
    for (int i = 0; i < handlers.length; i++) {
      int from = target(u16());
      int to = target(u16());
      int target = target(u16());
      int type = u16();
      String name = type == 0 ? null : routine.module.pool().className(type);
      handlers[i] = new Body.Handler(from, to, target, name);
    }
    return handlers;
  }

  private static boolean isJump(int opcode) {
    return opcode == GOTO || Body.isBranch(opcode);
  }

  private void emit(int opcode, int operand) {
    out[size++] = opcode | operand << 8;
  }

  private int u8() {
    return reader.readByte(at++);
  }

  private int u16() {
    at += 2;
    return reader.readUnsignedShort(at - 2);
  }

  private int s32() {
    at += 4;
    return reader.readInt(at - 4);
  }

  private LinkException damaged() {
    return new LinkException("the bytecode of " + routine + " is damaged");
  }
}
