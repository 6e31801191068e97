package fleetwarm.optimizer;

import java.util.ArrayList;
import java.util.List;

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
