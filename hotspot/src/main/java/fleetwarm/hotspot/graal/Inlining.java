package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.vm.Vm;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedList;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import jdk.graal.compiler.nodes.FrameState;
import jdk.graal.compiler.nodes.GraphState;
import jdk.graal.compiler.nodes.Invoke;
import jdk.graal.compiler.nodes.StructuredGraph;
import jdk.graal.compiler.nodes.cfg.ControlFlowGraph;
import jdk.graal.compiler.nodes.java.MethodCallTargetNode;
import jdk.graal.compiler.nodes.spi.Replacements;
import jdk.graal.compiler.phases.BasePhase;
import jdk.graal.compiler.phases.common.CanonicalizerPhase;
import jdk.graal.compiler.phases.common.inlining.InliningPhase;
import jdk.graal.compiler.phases.common.inlining.InliningUtil;
import jdk.graal.compiler.phases.common.inlining.info.InlineInfo;
import jdk.graal.compiler.phases.common.inlining.policy.InliningPolicy;
import jdk.graal.compiler.phases.common.inlining.walker.MethodInvocation;
import jdk.graal.compiler.phases.tiers.HighTierContext;
import jdk.vm.ci.meta.ResolvedJavaMethod;

/**
 * Inlines from the top down, the most frequent calls first, until the code is as large as they are
 * worth. Graal's own inliner works from the bottom up and is sparing, as a JIT must be; a seeder
 * compiles once for a whole fleet.
 */
final class Inlining extends BasePhase<HighTierContext> {
  /** Calls that run so often for each call of the root are all dealt with before rarer ones. */
  private static final double[] FREQUENCY_BANDS = {0.4, 0.05, 0};

  /** In nodes of Graal's graph: a callee that costs no more than its call. */
  private static final int TRIVIAL = 30;

  /** The largest callee that a call is worth which runs once for each call of a small root. */
  private static final int CALLEE_LIMIT = 300;

  /** The size of the root at which that limit has halved. */
  private static final int ROOT_LIMIT = 600;

  private static final int MAX_STEPS = 40;
  private static final int MAX_RECURSION = 2;

  private final Naming naming;
  private final CanonicalizerPhase canonicalizer = CanonicalizerPhase.create();

  Inlining(Naming naming) {
    this.naming = naming;
  }

  @Override
  public Optional<NotApplicable> notApplicableTo(GraphState state) {
    return ALWAYS_APPLICABLE;
  }

  @Override
  protected void run(StructuredGraph graph, HighTierContext context) {
    Set<Invoke> tried = Collections.newSetFromMap(new IdentityHashMap<>());
    inlineAll(graph, context, tried);
  }

  private void inlineAll(StructuredGraph graph, HighTierContext context, Set<Invoke> tried) {
    for (double floor : FREQUENCY_BANDS) {
      for (int step = 0; step < MAX_STEPS; step++) {
        LinkedList<Invoke> calls = untried(graph, floor, tried);
        if (calls.isEmpty()) {
          break;
        }
        tried.addAll(calls);
        new InliningPhase(new OneLevel(graph), canonicalizer, calls).apply(graph, context);
      }
    }
  }

  private static LinkedList<Invoke> untried(
      StructuredGraph graph, double floor, Set<Invoke> tried) {
    LinkedList<Invoke> calls = new LinkedList<>();
    for (Invoke call : graph.getInvokes()) {
      if (!tried.contains(call)
          && call.useForInlining()
          && call.callTarget() instanceof MethodCallTargetNode) {
        calls.add(call);
      }
    }
    if (!calls.isEmpty()) {
      ControlFlowGraph flow =
          ControlFlowGraph.newBuilder(graph)
              .connectBlocks(true)
              .computeLoops(true)
              .computeFrequency(true)
              .build();
      ToDoubleFunction<Invoke> frequency =
          call -> flow.blockFor(call.asFixedNode()).getRelativeFrequency();
      calls.removeIf(call -> frequency.applyAsDouble(call) < floor);
      calls.sort(Comparator.comparingDouble(frequency).reversed());
    }
    return calls;
  }

  /** Decides on calls of the root itself, by the callee's own size. */
  private final class OneLevel implements InliningPolicy {
    private final StructuredGraph root;

    OneLevel(StructuredGraph root) {
      this.root = root;
    }

    @Override
    public boolean continueInlining(StructuredGraph graph) {
      return graph == root;
    }

    @Override
    public Decision isWorthInlining(
        Replacements replacements,
        MethodInvocation call,
        InlineInfo callee,
        int depth,
        boolean fullyProcessed) {
      if (fullyProcessed || isWorthIt(replacements, call, callee)) {
        return Decision.YES;
      }
      callee.invoke().setUseForInlining(false);
      return Decision.NO;
    }

    private boolean isWorthIt(Replacements replacements, MethodInvocation call, InlineInfo callee) {
      for (int i = 0; i < callee.numberOfMethods(); i++) {
        ResolvedJavaMethod method = callee.methodAt(i);
        if (!naming.canBetOn(Vm.mirrorOf(method.getDeclaringClass()))
            || timesOpen(method, callee.invoke()) >= (callee.shouldInline() ? 8 : MAX_RECURSION)) {
          return false;
        }
      }
      int nodes = callee.determineNodeCount();
      double fullness = (double) InliningUtil.getNodeCount(root) / ROOT_LIMIT;
      if (fullness < 6
          && (callee.shouldInline()
              || nodes <= TRIVIAL
              || replacements.hasSubstitution(callee.methodAt(0), root.getOptions()))) {
        return true;
      }
      return nodes
          <= CALLEE_LIMIT
              * Math.pow(Math.min(call.probability(), 4), 0.6)
              / (1 + fullness * fullness * fullness);
    }

    private static int timesOpen(ResolvedJavaMethod method, Invoke call) {
      int times = 0;
      for (FrameState state = call.stateAfter(); state != null; state = state.outerFrameState()) {
        times += method.equals(state.getMethod()) ? 1 : 0;
      }
      return times;
    }
  }
}
