package fleetwarm.lab.fuzz.generator;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes expressions of any type: reads, calls and choices here, the rest by type. */
final class Expressions {
  private enum Form implements Dice.Weighted {
    LEAF(14),
    OPERATION(40),
    PLACE(14),
    STATIC_CALL(12),
    VIRTUAL_CALL(14),
    CONDITIONAL(5),
    RARELY(4),
    ASSIGNMENT(4),
    SWITCH(1);

    private final int weight;

    Form(int weight) {
      this.weight = weight;
    }

    @Override
    public int weight() {
      return weight;
    }
  }

  final Dice dice;
  final Outline outline;
  final Places places = new Places(this);
  final Statements statements = new Statements(this);

  private final Primitives primitives = new Primitives(this);
  private final References references = new References(this);

  Expressions(Dice dice, Outline outline) {
    this.dice = dice;
    this.outline = outline;
  }

  /** Returns an expression that nests at most {@code depth} deep, safe to use as an operand. */
  String of(Type type, Scope scope, int depth) {
    if (depth <= 0) {
      return leaf(type, scope);
    }
    int below = depth - 1;
    String text =
        switch (dice.construct(Form.values())) {
          case LEAF -> leaf(type, scope);
          case OPERATION -> null;
          case PLACE -> places.read(type, scope, below);
          case STATIC_CALL -> call(outline.staticMethods, type, scope, below);
          case VIRTUAL_CALL -> call(outline.virtuals, type, scope, below);
          case CONDITIONAL -> choice(of(Type.BOOLEAN, scope, below), type, scope, scope, below);
          case RARELY -> choice(rareCondition(scope), type, scope.rarely(), scope, below);
          case ASSIGNMENT -> "(" + places.assignment(type, scope, below) + ")";
          case SWITCH -> switchExpression(type, scope, below);
        };
    return text != null ? text : operation(type, scope, below);
  }

  /** Returns a condition that is false until a history moves on, or for most arguments. */
  String rareCondition(Scope scope) {
    String phase = "World.phase == " + dice.between(1, Outline.PHASES - 1);
    String number = leaf(Type.INT, scope);
    return switch (dice.below(4)) {
      case 0 -> "(" + phase + ")";
      case 1 -> "(" + phase + " && (" + number + " & 3) == 2)";
      case 2 -> "(World.tick() == " + dice.between(3, 90) + ")";
      default -> "((" + number + " & 31) == " + dice.between(4, 30) + ")";
    };
  }

  String constant(Type type, Scope scope) {
    return type.compareTo(Type.BOOLEAN) <= 0
        ? primitives.literal(type)
        : references.simple(type, scope);
  }

  String leaf(Type type, Scope scope) {
    List<Variable> locals = ofType(scope.variables, type);
    if (!locals.isEmpty() && dice.percent(55)) {
      return dice.pick(locals).name();
    }
    return dice.percent(45)
        ? dice.pick(ofType(outline.statics, type)).name()
        : constant(type, scope);
  }

  static List<Variable> ofType(List<Variable> variables, Type type) {
    return variables.stream().filter(variable -> variable.type() == type).toList();
  }

  /** Returns a call of one of the methods, converted to a type, or null if none is affordable. */
  @Nullable String call(List<Method> methods, Type type, Scope scope, int depth) {
    List<Method> fitting =
        methods.stream().filter(method -> type.isNumber() || method.result() == type).toList();
    if (fitting.isEmpty()) {
      return null;
    }
    Method method = dice.pick(fitting);
    if (!scope.affords(method.rank())) {
      return null;
    }
    boolean virtual = outline.virtuals.contains(method);
    String target =
        virtual ? of(dice.percent(50) ? Type.SHAPE : Type.BASE, scope, depth) : method.owner();
    List<String> arguments = new ArrayList<>();
    method.parameters().forEach(parameter -> arguments.add(of(parameter, scope, depth)));
    String call = target + "." + method.name() + "(" + String.join(", ", arguments) + ")";
    if (method.result() == type) {
      return call;
    }
    return "(("
        + type.java
        + ") "
        + (method.result().isNumber() ? call : "World.mark(" + call + ")")
        + ")";
  }

  private String operation(Type type, Scope scope, int depth) {
    return switch (type) {
      case INT, LONG, FLOAT, DOUBLE -> primitives.number(type, scope, depth);
      case BOOLEAN -> primitives.condition(scope, depth);
      default -> references.operation(type, scope, depth);
    };
  }

  private String choice(String condition, Type type, Scope first, Scope second, int depth) {
    String cast = "(" + type.java + ") ";
    return "(%s ? %s : %s)"
        .formatted(condition, cast + of(type, first, depth), cast + of(type, second, depth));
  }

  /** Its statements, loops among them, run while the outer expression has operands on the stack. */
  private String switchExpression(Type type, Scope scope, int depth) {
    Scope inner = scope.nested();
    inner.loops.clear();
    inner.result = null;
    return "((%s) switch (%s & 3) { case 0 -> %s; case 1, 3 -> { %s yield (%s) %s; } default -> %s; })"
        .formatted(
            type.java,
            of(Type.INT, scope, depth),
            of(type, scope, depth),
            statements.withoutHandlers(inner),
            type.java,
            of(type, inner, depth),
            of(type, scope, depth));
  }
}
