package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.vm.Vm;
import java.util.Optional;
import jdk.graal.compiler.graph.Graph;
import jdk.graal.compiler.graph.Node;
import jdk.graal.compiler.nodes.GraphState;
import jdk.graal.compiler.nodes.StructuredGraph;
import jdk.graal.compiler.nodes.java.LoadFieldNode;
import jdk.graal.compiler.phases.Phase;
import jdk.vm.ci.meta.ResolvedJavaType;

/**
 * Claims the types of fields that no instruction names. Graal finds such fields after the parse,
 * behind an offset that {@code Unsafe} is given or in a clone, and then trusts their types.
 */
final class LateFields extends Phase {
  private final Naming naming;

  LateFields(Naming naming) {
    this.naming = naming;
  }

  @Override
  public Optional<NotApplicable> notApplicableTo(GraphState state) {
    return ALWAYS_APPLICABLE;
  }

  /** It listens for as long as the graph lives. */
  @Override
  protected void run(StructuredGraph graph) {
    graph.trackNodeEvents(
        new Graph.NodeEventListener() {
          @Override
          public void nodeAdded(Node node) {
            if (node instanceof LoadFieldNode load
                && load.field().getType() instanceof ResolvedJavaType type) {
              Class<?> holder = Vm.mirrorOf(load.field().getDeclaringClass());
              if (!Origins.isOurs(holder)) {
                naming.mention(holder, Vm.mirrorOf(type));
              }
            }
          }
        });
  }
}
