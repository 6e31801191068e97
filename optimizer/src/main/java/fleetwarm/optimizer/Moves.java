package fleetwarm.optimizer;


import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.runtime.claims.ConstantValue;
import fleetwarm.runtime.claims.ExactClass;
import fleetwarm.runtime.claims.Initialized;
import fleetwarm.runtime.claims.PluginDigest;
import fleetwarm.runtime.claims.SameObject;
import fleetwarm.runtime.claims.SoleTarget;
import fleetwarm.runtime.claims.Unwritten;
import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.FrameState;
import fleetwarm.runtime.code.JumpTable;
import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.code.Symbol;
import fleetwarm.runtime.exec.Heap;
import fleetwarm.runtime.exec.OperandStack;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.ConstantPool;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Literal;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Native;
import fleetwarm.runtime.model.Routine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Orders the moves that give a block's phis their values, all as if at once. */
final class Moves {
  /** Copies a register, or a constant if there is one. */
  record Move(boolean reference, int to, int from, @Nullable Node constant) {}

  private Moves() {}

  static List<Move> into(Block block, Block predecessor, int scratch) {
    List<Move> pending = new ArrayList<>();
    int edge = block.phis.isEmpty() ? 0 : block.predecessors.indexOf(predecessor);
    for (Node phi : block.phis) {
      Node value = phi.inputs[edge];
      if (value.register != phi.register) {
        pending.add(new Move(phi.isReference(), phi.register, value.register, value.floats() ? value : null));
      }
    }
    List<Move> ordered = new ArrayList<>();
    while (!pending.isEmpty()) {
      int ready = 0;
      while (ready < pending.size() && overwritesSource(pending.get(ready), pending)) {
        ready++;
      }
      if (ready < pending.size()) {
        ordered.add(pending.remove(ready));
      } else {
        // Only cycles are left. Put one source aside, which lets its whole cycle go.
        Move move = pending.get(0);
        ordered.add(new Move(move.reference, scratch, move.from, null));
        pending.set(0, new Move(move.reference, move.to, scratch, null));
      }
    }
    return ordered;
  }

  private static boolean overwritesSource(Move move, List<Move> pending) {
    for (Move other : pending) {
      if (other.reference == move.reference && other.from == move.to) {
        return true;
      }
    }
    return false;
  }
}
