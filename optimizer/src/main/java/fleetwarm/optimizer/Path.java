package fleetwarm.optimizer;

import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.Liveness;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The symbolic state of one way through a routine: its frame, and where its next node goes. */
final class Path {
  final Scope scope;
  final @Nullable Node[] slots;
  int pc;
  int sp;

  /** What {@link #sp} was before the current instruction took its operands. */
  int spBefore;

  Block block;

  /** How often this path runs for each entry into the code, by the profile. */
  float frequency;

  /** The version of the heap. Two loads of one place from the same version agree. */
  int memory;

  /**
   * A state since which nothing has had an effect, if one was taken. Guards share it: the
   * interpreter simply does the work since then again, and the code carries far fewer states.
   */
  @Nullable Snapshot restart;

  Path(Scope scope, Block block) {
    this.scope = scope;
    this.slots = new Node[scope.body.slots];
    this.sp = scope.body.locals;
    this.block = block;
  }

  /** Makes a copy that goes on in another block. */
  Path fork(Block next, float nextFrequency) {
    Path copy = new Path(scope, next);
    System.arraycopy(slots, 0, copy.slots, 0, slots.length);
    copy.pc = pc;
    copy.sp = sp;
    copy.spBefore = spBefore;
    copy.frequency = nextFrequency;
    copy.memory = memory;
    copy.restart = restart;
    return copy;
  }

  /** Takes over the position of a path in another frame, on entering or leaving an inlined call. */
  void continueFrom(Path other) {
    block = other.block;
    memory = other.memory;
    restart = other.restart;
  }

  boolean isRare() {
    return frequency < Compilation.RARE;
  }

  void push(Node value, int size) {
    slots[sp++] = value;
    if (size == 2) {
      slots[sp++] = null;
    }
  }

  /** Leaves the value in its slot, for a snapshot from before this instruction. */
  Node pop(int size) {
    sp -= size;
    return slot(sp);
  }

  Node slot(int index) {
    Node value = slots[index];
    if (value == null) {
      throw new Bailout("the bytecode reads a slot that it has not written");
    }
    return value;
  }

  /** Returns the state for a guard in the current instruction. Call it before pushing a result. */
  Snapshot guardState() {
    if (restart == null) {
      restart = snapshot(spBefore);
    }
    return restart;
  }

  /** Captures the frame at the current instruction, with the operands below {@code top}. */
  Snapshot snapshot(int top) {
    @Nullable Node[] live = Arrays.copyOf(slots, top);
    Liveness liveness = scope.compilation.liveness(scope.body);
    for (int local = 0; local < scope.body.locals; local++) {
      if (liveness.kindAt(pc, local) == Kinds.VOID) {
        live[local] = null;
      }
    }
    return new Snapshot(scope.callerSnapshot(), scope.routine, pc, live);
  }
}
