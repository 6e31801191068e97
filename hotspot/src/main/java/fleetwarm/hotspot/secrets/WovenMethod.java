package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Tells whether a method that an agent has changed consists of what the build's files say: the
 * whole method as its file has it, whole bodies of advice from the agent's jar before and after it,
 * and {@link Wiring}. A literal or an operation that comes from a setting is none of these.
 */
final class WovenMethod {
  private final Provenance provenance;
  private final int[] steps;
  private final BitSet wiring = new BitSet();
  private boolean catchesStranger;

  WovenMethod(Provenance provenance, Class<?> type, Member method) {
    this.provenance = provenance;
    MethodNode code = method.decode();
    Wording wording = new Wording(provenance, type);
    for (TryCatchBlockNode handler : code.tryCatchBlocks) {
      catchesStranger |= handler.type != null && !wording.isKnownClass(handler.type);
    }
    List<AbstractInsnNode> instructions = Steps.of(code);
    steps = Steps.digests(instructions);
    Wiring allowed = new Wiring(provenance, type, code, wording);
    for (int i = 0; i < steps.length; i++) {
      wiring.set(i, allowed.has(instructions.get(i)));
    }
  }

  boolean isAllWiring() {
    return !catchesStranger && wiring.cardinality() == steps.length;
  }

  /** Tells whether it is that method with some advice around it. */
  boolean advises(Member original) {
    int[] own = Steps.digests(Steps.of(original.decode()));
    BitSet starts = endsOfAdvice(0);
    for (int start = 0; !catchesStranger && start + own.length <= steps.length; start++) {
      int end = start + own.length;
      if (Arrays.equals(steps, start, end, own, 0, own.length)
          && (starts.get(start)
              ? endOfWiring(end) == steps.length || endsOfAdvice(end).get(steps.length)
              : endOfWiring(0) >= start && endsOfAdvice(end).get(steps.length))) {
        return true;
      }
    }
    return false;
  }

  private int endOfWiring(int from) {
    return wiring.nextClearBit(from);
  }

  /** Each place up to which the steps from a start are wiring and one or more bodies of advice. */
  private BitSet endsOfAdvice(int start) {
    BitSet ends = new BitSet();
    int bare = endOfWiring(start);
    for (int at = start; at < steps.length; at++) {
      if (ends.get(at) && wiring.get(at)) {
        ends.set(at + 1);
      }
      if (at <= bare || ends.get(at)) {
        for (int[] body : provenance.adviceBodies().startingWith(steps[at])) {
          int end = endOf(body, at);
          if (end >= 0) {
            ends.set(end);
          }
        }
      }
    }
    return ends;
  }

  /** Where a body ends that starts at a place, with wiring between its steps; or -1. */
  private int endOf(int[] body, int start) {
    int matched = 0;
    for (int at = start; at < steps.length; at++) {
      if (steps[at] != body[matched] && !wiring.get(at)) {
        break;
      }
      if (steps[at] == body[matched] && ++matched == body.length) {
        return at + 1;
      }
    }
    return -1;
  }
}
