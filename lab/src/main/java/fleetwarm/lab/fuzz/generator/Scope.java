package fleetwarm.lab.fuzz.generator;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the code at one point of a body may use, and how much work it may still cause. */
final class Scope {
  /** Initializers and entry points have this rank. */
  static final int TOP_RANK = 4;

  private static final int WORK_PER_RANK = 5;

  final List<Variable> variables = new ArrayList<>();

  /** The labels of the loops that {@code break} and {@code continue} can reach. */
  final List<String> loops = new ArrayList<>();

  /** The type that {@code return} takes, or null where it is not allowed. */
  @Nullable Type result;

  /** How often this point may run in one call. */
  int repeats = 1;

  /** Set on paths that a warm-up is unlikely to take. They hold most of the surprises. */
  boolean rare;

  private final Body body;

  /** What all scopes of one body share. */
  private static final class Body {
    int rank;
    int work;
    int names;
  }

  Scope(int rank) {
    body = new Body();
    body.rank = rank;
    body.work = workOf(rank);
  }

  private Scope(Body body) {
    this.body = body;
  }

  static Scope of(Method method) {
    Scope scope = new Scope(method.rank());
    scope.result = method.result();
    for (int i = 0; i < method.parameters().size(); i++) {
      scope.variables.add(new Variable("p" + i, method.parameters().get(i), true));
    }
    return scope;
  }

  Scope nested() {
    Scope inner = new Scope(body);
    inner.variables.addAll(variables);
    inner.loops.addAll(loops);
    inner.result = result;
    inner.repeats = repeats;
    inner.rare = rare;
    return inner;
  }

  Scope rarely() {
    Scope inner = nested();
    inner.rare = true;
    return inner;
  }

  String freshName(String stem) {
    return stem + body.names++;
  }

  String declare(Type type, boolean assignable) {
    String name = freshName("x");
    variables.add(new Variable(name, type, assignable));
    return name;
  }

  /** Pays for a call to a method of the given rank, and tells whether that was possible. */
  boolean affords(int rank) {
    int cost = repeats * workOf(rank);
    if (rank >= body.rank || cost > body.work) {
      return false;
    }
    body.work -= cost;
    return true;
  }

  private static int workOf(int rank) {
    return (int) Math.pow(WORK_PER_RANK, rank);
  }
}
