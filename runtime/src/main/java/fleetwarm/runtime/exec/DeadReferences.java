package fleetwarm.runtime.exec;

import fleetwarm.runtime.code.FrameState;
import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Liveness;
import fleetwarm.runtime.model.Routine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Clears the references that running frames hold but will never read. Which those are differs
 * between the tiers, and what is left does not: the operands, and the locals that {@link Liveness}
 * finds live. Doing this before an allocation fails makes the failure the same in every tier.
 */
final class DeadReferences {
  private DeadReferences() {}

  /**
   * Returns the references that are left. Every optimized frame must be waiting in a call or a
   * barrier.
   */
  static List<@Nullable Object[]> clear(Frame[] frames) {
    List<@Nullable Object[]> left = new ArrayList<>();
    IdentityHashMap<Body, Liveness> known = new IdentityHashMap<>();
    for (Frame frame : frames) {
      if (frame.running() instanceof LinkedCode linked) {
        left.add(clearRegisters(linked, frame));
      } else if (frame.running() instanceof Body body && Liveness.fits(body)) {
        clearLocals(body, known.computeIfAbsent(body, Liveness::new), frame);
      }
      left.add(frame.refs);
    }
    return left;
  }

  private static void clearLocals(Body body, Liveness liveness, Frame frame) {
    for (int local = 0; local < body.locals; local++) {
      if (liveness.kindAt(frame.pc, local) != Kinds.REFERENCE) {
        frame.refs[local] = null;
      }
    }
  }

  /**
   * Keeps what the interpreter needs. The code may need more, so the frame has to leave it. Returns
   * the constants that the interpreter would have in its slots.
   */
  private static @Nullable Object[] clearRegisters(LinkedCode linked, Frame frame) {
    List<@Nullable Object> constants = new ArrayList<>();
    BitSet live = pendingArguments(linked, frame.pc);
    FrameState[] states = linked.code.states();
    for (int at = Op.d(linked.words[frame.pc]); at >= 0; at = states[at].caller()) {
      for (int value : states[at].values()) {
        if (FrameState.source(value) == FrameState.REF_REGISTER) {
          live.set(FrameState.index(value));
        } else if (FrameState.source(value) == FrameState.LINK) {
          constants.add(linked.links[FrameState.index(value)]);
        }
      }
    }
    for (int register = 0; register < frame.refs.length; register++) {
      if (!live.get(register)) {
        frame.refs[register] = null;
      }
    }
    Executor.exit(frame);
    return constants.toArray();
  }

  /** A call passes its arguments only after it has initialized its target's module. */
  private static BitSet pendingArguments(LinkedCode linked, int pc) {
    BitSet registers = new BitSet();
    long[] words = linked.words;
    if (Op.opcode(words[pc]) == Op.CALL
        && !((Routine) Objects.requireNonNull(linked.links[Op.b(words[pc])]))
            .module.isInitialized()) {
      for (int at = pc + 1; Op.isArgument(Op.opcode(words[at])); at++) {
        if (Op.opcode(words[at]) == Op.ARGUMENT_REF) {
          registers.set(Op.a(words[at]));
        }
      }
    }
    return registers;
  }
}
