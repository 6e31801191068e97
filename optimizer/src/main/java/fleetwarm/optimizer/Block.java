package fleetwarm.optimizer;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A straight run of nodes. Only a block with a single successor leads to one that has phis. */
final class Block {
  final List<Node> phis = new ArrayList<>();
  final List<Node> nodes = new ArrayList<>();
  final List<Block> predecessors = new ArrayList<>();

  /** For a branch, where it jumps and then where it falls through. */
  final List<Block> successors = new ArrayList<>();

  final @Nullable Block dominator;
  final int dominatorDepth;

  /** Its place in the code, or -1 until it has one. */
  int order = -1;

  Block(@Nullable Block dominator) {
    this.dominator = dominator;
    this.dominatorDepth = dominator == null ? 0 : dominator.dominatorDepth + 1;
  }

  void leadTo(Block successor) {
    successors.add(successor);
    successor.predecessors.add(this);
  }

  /** Makes a successor that only this block leads to. */
  Block branch() {
    Block successor = new Block(this);
    leadTo(successor);
    return successor;
  }

  boolean dominates(Block other) {
    Block block = other;
    while (block.dominatorDepth > dominatorDepth) {
      block = Objects.requireNonNull(block.dominator);
    }
    return block == this;
  }

  static Block commonDominator(Block one, Block other) {
    Block a = one;
    Block b = other;
    while (a != b) {
      if (a.dominatorDepth > b.dominatorDepth) {
        a = Objects.requireNonNull(a.dominator);
      } else {
        b = Objects.requireNonNull(b.dominator);
      }
    }
    return a;
  }
}
