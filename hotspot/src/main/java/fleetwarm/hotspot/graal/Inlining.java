package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.vm.Vm;
import jdk.graal.compiler.nodes.spi.Replacements;
import jdk.graal.compiler.phases.common.inlining.policy.GreedyInliningPolicy;

/** Graal's own choice of what to inline, but for methods that are likely to differ elsewhere. */
final class Inlining extends GreedyInliningPolicy {
  private final Naming naming;

  Inlining(Naming naming) {
    super(null);
    this.naming = naming;
  }

  @Override
  public Decision isWorthInlining(
      Replacements replacements,
      jdk.graal.compiler.phases.common.inlining.walker.MethodInvocation invocation,
      jdk.graal.compiler.phases.common.inlining.info.InlineInfo callee,
      int depth,
      boolean fullyProcessed) {
    for (int i = 0; i < callee.numberOfMethods(); i++) {
      if (!naming.canBetOn(Vm.mirrorOf(callee.methodAt(i).getDeclaringClass()))) {
        return Decision.NO;
      }
    }
    return super.isWorthInlining(replacements, invocation, callee, depth, fullyProcessed);
  }
}
