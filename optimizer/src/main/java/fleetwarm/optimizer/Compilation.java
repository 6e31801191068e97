package fleetwarm.optimizer;

import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.Liveness;
import fleetwarm.runtime.model.Routine;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** What the parts of one compilation share, and the limits on its inlining. */
final class Compilation {
  /** A path that runs less often than this gets barriers and calls, and makes no claims. */
  static final float RARE = 0.03f;

  /** A call that runs less often than this is inlined only if its routine is tiny. */
  private static final float FREQUENT = 0.2f;

  private static final int TINY_BYTES = 35;
  private static final int LARGE_BYTES = 2500;
  private static final int MAX_DEPTH = 20;

  /** Inlining is limited by the code that it leaves, so whatever folds away is free. */
  private static final int NODE_BUDGET = 1500;

  /** Bounds the time of one compilation, in instructions parsed. */
  private static final int STEP_BUDGET = 400_000;

  final Facts facts;
  final Graph graph = new Graph();
  final Symbols symbols = new Symbols();
  final Types types;
  final List<Routine> inlined = new ArrayList<>();

  /** See {@link Code#depth}. */
  int depth;

  int steps;

  private final Bets bets;
  private final boolean inline;
  private final IdentityHashMap<Body, Liveness> liveness = new IdentityHashMap<>();

  Compilation(Facts facts, Bets bets, boolean inline) {
    this.facts = facts;
    this.bets = bets;
    this.inline = inline;
    this.types = new Types(graph, facts);
  }

  /** Tells whether a scope may claim what can still change: an unwritten static, a sole target. */
  boolean betsOnStability(Scope scope) {
    return bets.onStability() || scope.depth > 0;
  }

  /** A profile says as little about a flag that is going to flip as its value does. */
  boolean betsOnProfile(Scope scope) {
    return bets.onProfile() && betsOnStability(scope);
  }

  boolean betsOnFewRuns(Scope scope) {
    return bets.onFewRuns() && betsOnProfile(scope);
  }

  boolean shouldInline(Routine callee, Scope caller, float frequency) {
    if (!inline || !callee.hasBody() || frequency < RARE || caller.depth >= MAX_DEPTH) {
      return false;
    }
    boolean tiny = callee.bytecodeSize() <= TINY_BYTES;
    return steps < STEP_BUDGET
        && graph.size() < (tiny ? 2 * NODE_BUDGET : NODE_BUDGET)
        && (tiny || (frequency >= FREQUENT && callee.bytecodeSize() <= LARGE_BYTES))
        && caller.activations(callee) < 2;
  }

  Liveness liveness(Body body) {
    Liveness known = liveness.get(body);
    if (known == null) {
      if (!Liveness.fits(body)) {
        throw new Bailout("too many locals and instructions");
      }
      known = new Liveness(body);
      liveness.put(body, known);
    }
    return known;
  }
}
