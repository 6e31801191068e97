package fleetwarm.optimizer;

import fleetwarm.runtime.code.FrameState;
import fleetwarm.runtime.model.Routine;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An interpreter frame in terms of nodes, which becomes a {@link FrameState}. Dead slots are null.
 */
final class Snapshot {
  final @Nullable Snapshot caller;
  final Routine routine;
  final int pc;
  final @Nullable Node[] slots;

  /** The values that need a register, its callers' included. */
  final List<Node> uses = new ArrayList<>();

  /** Its index among the emitted states, or -1. */
  int index = -1;

  Snapshot(@Nullable Snapshot caller, Routine routine, int pc, @Nullable Node[] slots) {
    this.caller = caller;
    this.routine = routine;
    this.pc = pc;
    this.slots = slots;
    if (caller != null) {
      uses.addAll(caller.uses);
    }
    for (Node value : slots) {
      if (value != null && !value.floats()) {
        uses.add(value);
      }
    }
  }
}
