package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;

/** Lets a hook read a {@code GraphKit}, with which C2 builds the graph of an intrinsic. */
public final class Kits {
  /** More than a frame or a node takes. */
  private static final int MOST_BYTES = 256;

  private Kits() {}

  /** The frame of the method that has the call. */
  public static Word stateOf(Procedure p, Word kit) {
    return p.load(p.load(kit, Unpublished.KIT_MAP), Unpublished.MAP_STATE);
  }

  /** The node of an argument of the call that C2 is about to replace. The receiver is the first. */
  public static Word argumentOf(Procedure p, Word kit, int index) {
    return argument(p, stateOf(p, kit), p.load(kit, Unpublished.KIT_MAP), index);
  }

  /** The same before there is a kit, from the frame that has the call. */
  public static Word argumentIn(Procedure p, Word state, int index) {
    return argument(p, state, p.load(state, offsetOfMap()), index);
  }

  /** The node that lies so many words below the top of a parser's stack. */
  public static Word operandOf(Procedure p, Word parser, Word depth) {
    Word state = p.call(Libjvm.symbol(Unexported.GRAPH_KIT_SYNC_JVMS), parser);
    Word top = topOf(p, state, p.load(parser, Unpublished.KIT_MAP));
    return p.load(p.subtract(top, p.shift(depth, 3)), 0);
  }

  /** The constant node for C2's view of a class. */
  public static Word classOf(Procedure p, Word kit, Word view) {
    Word type = p.call(Libjvm.symbol(Unexported.TYPE_KLASS_PTR_MAKE), view, Word.ZERO);
    Word values = p.load(kit, Unpublished.KIT_VALUES);
    return p.call(Libjvm.symbol(Unexported.PHASE_VALUES_MAKECON), values, type);
  }

  private static Word argument(Procedure p, Word state, Word map, int index) {
    return p.load(topOf(p, state, map), (long) Long.BYTES * index);
  }

  private static Word topOf(Procedure p, Word state, Word map) {
    Word first =
        p.add(
            p.load(state, Unpublished.STATE_STACK_START, 4),
            p.load(state, Unpublished.STATE_STACK_DEPTH, 4));
    Word inputs = p.load(map, Unpublished.NODE_INPUTS);
    return p.add(inputs, p.shift(first, 3));
  }

  /** Where a frame has its nodes. That moves between updates, so the VM shows it. */
  private static int offsetOfMap() {
    long state = Raw.allocate(2L * MOST_BYTES);
    long map = state + MOST_BYTES;
    Native.call(Libjvm.symbol(Unexported.JVM_STATE_BIND_MAP), state, map, 0);
    for (int at = 0; at < MOST_BYTES; at += Long.BYTES) {
      if (Raw.word(state + at) == map) {
        return at;
      }
    }
    throw new UnsupportedJvm("its compiler's structures have another layout");
  }
}
