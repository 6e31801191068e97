package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;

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
    Word state = p.call(Unexported.GRAPH_KIT_SYNC_JVMS, parser);
    Word top = topOf(p, state, p.load(parser, Unpublished.KIT_MAP));
    return p.load(p.subtract(top, p.shift(depth, 3)), 0);
  }

  /** Puts a node in the place of the one so deep in a parser's stack, and leaves it so deep. */
  public static void replaceTop(Procedure p, Word parser, Word oldDepth, Word node, Word newDepth) {
    Word below = p.subtract(p.load(parser, Unpublished.KIT_STACK_DEPTH, 4), oldDepth);
    Word index = p.add(p.load(stateOf(p, parser), Unpublished.STATE_STACK_START, 4), below);
    Word map = p.load(parser, Unpublished.KIT_MAP);
    Word values = p.load(parser, Unpublished.KIT_VALUES);
    p.call(Unexported.NODE_SET_REQ_X, map, index, node, values);
    p.store(parser, Unpublished.KIT_STACK_DEPTH, p.add(below, newDepth), 4);
  }

  /** That of the instruction at which a parser stands, as the VM has rewritten it. */
  public static Word opcodeOf(Procedure p, Word parser) {
    Word method = p.load(p.load(parser, Unpublished.PARSE_METHOD), Unpublished.CI_SUBJECT);
    Word body = MethodWords.bodyOf(p, method);
    Word bci = p.load(parser, Unpublished.PARSE_BCI, 4);
    return p.load(p.add(body, bci), VmTables.sizeOf("ConstMethod"), 1);
  }

  /** It jumps if no path leads to where a kit stands. */
  public static void jumpIfStopped(Procedure p, Word kit, Label target) {
    p.jumpUnlessZero(p.low(p.call(Unexported.GRAPH_KIT_STOPPED, kit), 1), target);
  }

  /** Adds a trap that drops the code, unless the node of an {@code int} is 0. */
  public static void requireZero(Procedure p, Word kit, Word node) {
    Word kind = Word.of(VmTables.constant("T_INT"));
    p.call(Unexported.GRAPH_KIT_NULL_CHECK_COMMON, kit, node, kind, Word.ONE, Word.ZERO, Word.ZERO);
  }

  /** Not 0 if earlier code may have met such a trap where a kit stands. */
  public static Word hasMissedZero(Procedure p, Word kit) {
    Word answer =
        p.call(
            Unexported.COMPILE_TOO_MANY_TRAPS,
            p.load(kit, Unpublished.PARSE_COMPILE),
            p.load(stateOf(p, kit), Unpublished.STATE_METHOD),
            p.load(kit, Unpublished.PARSE_BCI, 4),
            Word.of(VmTables.constant("Deoptimization::Reason_null_assert")));
    return p.low(answer, 1);
  }

  /** The constant node for C2's view of a class. */
  public static Word classOf(Procedure p, Word kit, Word view) {
    Word type = p.call(Unexported.TYPE_KLASS_PTR_MAKE, view, Word.ZERO);
    Word values = p.load(kit, Unpublished.KIT_VALUES);
    return p.call(Unexported.PHASE_VALUES_MAKECON, values, type);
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
