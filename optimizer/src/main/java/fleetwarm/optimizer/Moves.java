package fleetwarm.optimizer;

import java.util.ArrayList;
import java.util.List;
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
        pending.add(
            new Move(
                phi.isReference(), phi.register, value.register, value.floats() ? value : null));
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
