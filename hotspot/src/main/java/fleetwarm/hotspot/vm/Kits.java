package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;

/** Lets a hook read a {@code GraphKit}, with which C2 builds the graph of an intrinsic. */
public final class Kits {
  private Kits() {}

  /** The frame of the method that has the call. */
  public static Word stateOf(Procedure p, Word kit) {
    return p.load(p.load(kit, Unpublished.KIT_MAP), Unpublished.MAP_STATE);
  }

  /** The node of an argument of the call that C2 is about to replace. The receiver is the first. */
  public static Word argumentOf(Procedure p, Word kit, int index) {
    Word state = stateOf(p, kit);
    Word first =
        p.add(
            p.load(state, Unpublished.STATE_STACK_START, 4),
            p.load(state, Unpublished.STATE_STACK_DEPTH, 4));
    Word inputs = p.load(p.load(kit, Unpublished.KIT_MAP), Unpublished.NODE_INPUTS);
    return p.load(p.add(inputs, p.shift(first, 3)), (long) Long.BYTES * index);
  }
}
