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
