package fleetwarm.optimizer;

import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.FrameState;
import fleetwarm.runtime.code.JumpTable;
import fleetwarm.runtime.code.Op;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The constants and frame states that the instructions of one piece of code refer to. */
final class Operands {
  private final Symbols symbols;
  private final int firstConstant;
  private final Map<Long, Integer> constants = new LinkedHashMap<>();
  private final List<Snapshot> snapshots = new ArrayList<>();

  Operands(Symbols symbols, int firstConstant) {
    this.symbols = symbols;
    this.firstConstant = firstConstant;
  }

  /** Returns the register of a value or a primitive constant. */
  int register(Node value) {
    return value.isConstant() ? firstConstant + constant(value.number) : value.register;
  }

  /** Returns the index of a state. An instruction that cannot fail names the latest, if any. */
  int state(@Nullable Snapshot snapshot) {
    if (snapshot == null) {
      return Math.max(0, snapshots.size() - 1);
    }
    if (snapshot.index < 0) {
      if (snapshot.caller != null) {
        state(snapshot.caller);
      }
      snapshot.index = snapshots.size();
      snapshots.add(snapshot);
    }
    return snapshot.index;
  }

  /** Puts the code together. No instruction can be added afterwards. */
  Code finish(int loopPc, int depth, JumpTable[] tables, long[] words) {
    int preloaded = constants.size();
    int registers = Bailout.unlessBelow(Op.OPERAND_LIMIT, firstConstant + Math.max(1, preloaded));
    FrameState[] states = new FrameState[snapshots.size()];
    for (int i = 0; i < states.length; i++) {
      states[i] = frameState(snapshots.get(i));
    }
    long[] values = new long[Bailout.unlessBelow(FrameState.LIMIT, constants.size())];
    for (Map.Entry<Long, Integer> constant : constants.entrySet()) {
      values[constant.getValue()] = constant.getKey();
    }
    return new Code(
        loopPc,
        depth,
        registers,
        firstConstant,
        preloaded,
        values,
        symbols.toArray(),
        tables,
        states,
        words);
  }

  private FrameState frameState(Snapshot snapshot) {
    int[] values = new int[Bailout.unlessBelow(FrameState.LIMIT, snapshot.slots.length)];
    int count = 0;
    for (int slot = 0; slot < values.length; slot++) {
      Node value = snapshot.slots[slot];
      if (value != null) {
        values[count++] = describe(slot, value);
      }
    }
    int caller = snapshot.caller == null ? -1 : snapshot.caller.index;
    return new FrameState(
        caller,
        symbols.indexOf(snapshot.routine),
        snapshot.pc,
        values.length,
        Arrays.copyOf(values, count));
  }

  private int describe(int slot, Node value) {
    if (value.isConstant()) {
      return FrameState.value(slot, FrameState.CONSTANT, constant(value.number));
    }
    if (value.floats()) {
      return FrameState.value(slot, FrameState.LINK, symbols.indexOfObject(value.subject));
    }
    return FrameState.value(
        slot,
        value.isReference() ? FrameState.REF_REGISTER : FrameState.PRIM_REGISTER,
        value.register);
  }

  private int constant(long bits) {
    Integer earlier = constants.putIfAbsent(bits, constants.size());
    return earlier != null ? earlier : constants.size() - 1;
  }
}
