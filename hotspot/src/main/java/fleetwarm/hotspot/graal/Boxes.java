package fleetwarm.hotspot.graal;

import java.util.Optional;
import jdk.graal.compiler.nodes.GraphState;
import jdk.graal.compiler.nodes.StructuredGraph;
import jdk.graal.compiler.nodes.VirtualState;
import jdk.graal.compiler.nodes.extended.BoxNode;
import jdk.graal.compiler.phases.Phase;
import jdk.graal.compiler.phases.PhaseSuite;
import jdk.graal.compiler.phases.common.BoxNodeIdentityPhase;
import jdk.graal.compiler.phases.common.BoxNodeOptimizationPhase;
import jdk.graal.compiler.phases.tiers.HighTierContext;
import jdk.vm.ci.meta.MetaAccessProvider;
import jdk.vm.ci.meta.ResolvedJavaField;
import jdk.vm.ci.meta.UnresolvedJavaType;

/**
 * Keeps {@code ==} on boxes as it is under plain java. Graal compares, merges and copies boxes by
 * their values, as the language allows. Here it may drop only one that is unboxed and nothing else.
 */
final class Boxes extends Phase {
  static void keepIdentity(PhaseSuite<HighTierContext> highTier) {
    highTier.findPhase(BoxNodeIdentityPhase.class).set(new Boxes());
    highTier.removePhase(BoxNodeOptimizationPhase.class);
  }

  /** Graal reads from a system property which constants have a box that is shared. */
  static void claimCacheSize(MetaAccessProvider types, Answers answers) {
    for (ResolvedJavaField field :
        UnresolvedJavaType.create("Ljava/lang/Integer$IntegerCache;")
            .resolve(types.lookupJavaType(Integer.class))
            .getStaticFields()) {
      if (field.getName().equals("high")) {
        answers.readFieldValue(field, null);
      }
    }
  }

  @Override
  public Optional<NotApplicable> notApplicableTo(GraphState state) {
    return ALWAYS_APPLICABLE;
  }

  @Override
  protected void run(StructuredGraph graph) {
    for (BoxNode box : graph.getNodes(BoxNode.TYPE)) {
      if (box.usages().filter(use -> !(use instanceof VirtualState)).isNotEmpty()) {
        box.setHasIdentity();
      }
    }
  }
}
