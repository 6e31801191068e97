package fleetwarm.lab.fuzz.generator;

/** Writes expressions that make or convert objects. New classes mostly appear on rare paths. */
final class References {
  private final Expressions expressions;

  References(Expressions expressions) {
    this.expressions = expressions;
  }

  /** Returns an object that needs no other expression. */
  String simple(Type type, Scope scope) {
    Dice dice = expressions.dice;
    if (dice.percent(scope.rare ? 4 : 0)) {
      return "((" + type.java + ") null)";
    }
    return switch (type) {
      case SHAPE -> "World.shapes[" + dice.below(Outline.SLOTS) + "]";
      case BASE -> dice.percent(70) ? "World.base" : "((Base) new " + className(scope) + "())";
      case OPERATOR -> dice.word("World.operator World.TWICE");
      case INTS -> dice.word("World.ints World.moreInts");
      case STRING -> dice.word("\"red\" \"green\" \"\" \"Aa\" \"BB\" World.SECRET");
      default ->
          dice.word(
              "((Object)World.SENTINEL) ((Object)\"red\") ((Object)Shape.class) World.objects[1]");
    };
  }

  String operation(Type type, Scope scope, int depth) {
    Dice dice = expressions.dice;
    boolean surprise = dice.percent(scope.rare ? 60 : 4);
    if (surprise && dice.percent(25)) {
      return "((" + type.java + ") " + expressions.of(Type.OBJECT, scope, depth) + ")";
    }
    return switch (type) {
      case SHAPE ->
          surprise
              ? "Main.make(" + dice.below(expressions.outline.makeable()) + ")"
              : "((Shape) " + expressions.of(Type.BASE, scope, depth) + ")";
      case BASE ->
          surprise
              ? "((Base) " + expressions.of(Type.SHAPE, scope, depth) + ")"
              : "((Base) new %s()).with(%s)"
                  .formatted(className(scope), expressions.of(Type.INT, scope, depth));
      case OPERATOR ->
          dice.percent(70)
              ? "World.adding(" + expressions.of(Type.INT, scope, depth) + ")"
              : "((IntUnaryOperator) " + expressions.of(Type.STRING, scope, depth) + "::indexOf)";
      case INTS -> array(surprise, scope, depth);
      case STRING -> string(scope, depth);
      default -> object(scope, depth);
    };
  }

  private String className(Scope scope) {
    boolean any = expressions.dice.percent(scope.rare ? 80 : 5);
    return expressions.outline.classes.get(
        any ? expressions.dice.below(expressions.outline.classes.size()) : 0);
  }

  private String array(boolean surprise, Scope scope, int depth) {
    String number = expressions.of(Type.INT, scope, depth);
    if (surprise) {
      return "(new int[" + number + " % 5])";
    }
    return switch (expressions.dice.below(3)) {
      case 0 -> "(new int[] {1, " + number + ", 3, 4})";
      case 1 -> "(new int[2][4])[" + number + " & 1]";
      default -> expressions.of(Type.INTS, scope, depth) + ".clone()";
    };
  }

  private String string(Scope scope, int depth) {
    Dice dice = expressions.dice;
    String number =
        expressions.of(dice.percent(80) ? Type.number(dice) : Type.BOOLEAN, scope, depth);
    return switch (dice.below(4)) {
      case 3 -> "World.brief(" + number + " + \"=\" + " + expressions.leaf(Type.BASE, scope) + ")";
      case 0 ->
          "World.brief(" + expressions.of(Type.STRING, scope, depth) + " + \":\" + " + number + ")";
      case 1 -> "new StringBuilder(\"r\").append(" + number + ").toString()";
      default -> "new String(" + expressions.of(Type.STRING, scope, depth) + ")";
    };
  }

  private String object(Scope scope, int depth) {
    Dice dice = expressions.dice;
    if (dice.percent(15)) {
      return "((Object) new " + dice.word("Object() Shape[1] Base[2]") + ")";
    }
    Type from = Type.valueOf(dice.word("SHAPE BASE STRING INTS INT LONG BOOLEAN"));
    return "((Object) " + expressions.of(from, scope, depth) + ")";
  }
}
