package fleetwarm.lab.fuzz.generator;

/**
 * Writes the first values of statics, and initializers that print, fail, meddle and form cycles.
 */
final class Initializers {
  private final Expressions expressions;
  private final Dice dice;

  Initializers(Expressions expressions) {
    this.expressions = expressions;
    this.dice = expressions.dice;
  }

  /** Returns the initializer of a subclass of {@code Base}, which may let an instance escape. */
  String ofClass(String name) {
    return block(name, dice.percent(20) ? "World.shapes[3] = new " + name + "();\n" : "");
  }

  String block(String name, String prologue) {
    Scope scope = new Scope(Scope.TOP_RANK).rarely();
    String work = expressions.statements.several(scope, dice.between(0, 2), 0);
    String failure =
        "if (World.setting(%d) == 3) throw new %s;\n"
            .formatted(dice.below(Outline.SETTINGS), dice.word("Oops(1) AssertionError()"));
    return "static {\nWorld.say(\"%s\");\n%stry {\n%s} catch (Throwable t) { World.caught(t); }\n%s}\n"
        .formatted(name, prologue, work, dice.percent(25) ? failure : "");
  }

  /** Returns a value that often differs between processes, or is the same object only in some. */
  String firstValue(Type type) {
    Scope scope = new Scope(Scope.TOP_RANK);
    if (type == Type.OPERATOR && dice.percent(70)) {
      Scope lambda = new Scope(Outline.LOW_RANK);
      lambda.variables.add(new Variable("p0", Type.INT, true));
      return dice.percent(30)
          ? "Math::abs"
          : "p0 -> " + expressions.statements.body(lambda, Type.INT, dice.below(2), 1);
    }
    String setting = "World.setting(" + dice.below(Outline.SETTINGS) + ")";
    if (dice.percent(35)) {
      return setting + " < 2 ? " + plain(type, scope) + " : " + plain(type, scope.rarely());
    }
    return type.isNumber() && dice.percent(40) ? setting : plain(type, scope);
  }

  private String plain(Type type, Scope scope) {
    if (type == Type.SHAPE && dice.percent(30)) {
      return "Main.make(" + dice.below(expressions.outline.makeable()) + ")";
    }
    return dice.percent(25) ? expressions.leaf(type, scope) : expressions.constant(type, scope);
  }
}
