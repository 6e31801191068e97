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

/** Removes the nodes that nothing needs, and numbers the rest. */
final class DeadCode {
  private final List<Node> live = new ArrayList<>();

  private DeadCode() {}

  /** Returns the nodes that stay, each at its {@link Node#id}. */
  static List<Node> remove(Graph graph) {
    DeadCode search = new DeadCode();
    for (Block block : graph.blocks) {
      for (Node node : block.nodes) {
        if (node.pinned) {
          search.keep(node);
        }
      }
    }
    for (int next = 0; next < search.live.size(); next++) {
      Node node = search.live.get(next);
      for (Node input : node.inputs) {
        search.keep(input);
      }
      if (node.state != null) {
        for (Node value : node.state.uses) {
          search.keep(value);
        }
      }
    }
    sweep(graph.parameters);
    for (Block block : graph.blocks) {
      sweep(block.phis);
      sweep(block.nodes);
    }
    return search.live;
  }

  private void keep(Node node) {
    if (node.id < 0 && !node.floats()) {
      node.id = live.size();
      live.add(node);
    }
  }

  private static void sweep(List<Node> nodes) {
    int kept = 0;
    for (int i = 0; i < nodes.size(); i++) {
      if (nodes.get(i).id >= 0) {
        nodes.set(kept++, nodes.get(i));
      }
    }
    nodes.subList(kept, nodes.size()).clear();
  }
}
