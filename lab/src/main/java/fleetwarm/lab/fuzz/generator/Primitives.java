package fleetwarm.lab.fuzz.generator;

/** Writes arithmetic and conditions, with the edge values that folding gets wrong. */
final class Primitives {
  private static final String INTS =
      "-1 0 1 2 31 32 33 63 64 127 128 -129 255 256 32767 32768 65535 0x7fffffff 0x80000000";
  private static final String LONGS =
      "0L 1L -1L 2L 64L 0x80000000L 0xffffffffL 0x100000000L Long.MAX_VALUE Long.MIN_VALUE";
  private static final String FLOATS =
      "0f -0f 1f -1f 0.1f 2.5f 16777217f 3e10f Float.NaN Float.MIN_VALUE Float.POSITIVE_INFINITY";
  private static final String DOUBLES =
      "0d -0d 1d -1d 0.1 2.5 1e19 -3e9 Double.NaN Double.MAX_VALUE Double.NEGATIVE_INFINITY";

  private final Expressions expressions;

  Primitives(Expressions expressions) {
    this.expressions = expressions;
  }

  String literal(Type type) {
    Dice dice = expressions.dice;
    String text =
        switch (type) {
          case INT -> dice.percent(60) ? Integer.toString(dice.below(9)) : dice.word(INTS);
          case LONG -> dice.word(LONGS);
          case FLOAT -> dice.word(FLOATS);
          case DOUBLE -> dice.word(DOUBLES);
          default -> dice.word("true false");
        };
    return text.startsWith("-") ? "(" + text + ")" : text;
  }

  String number(Type type, Scope scope, int depth) {
    Dice dice = expressions.dice;
    int form = dice.below(type == Type.INT ? 16 : 12);
    if (form >= 12) {
      return measure(scope, depth);
    }
    if (form >= 10) {
      String narrow = type == Type.INT ? dice.word("int int byte short char") : type.java;
      return "((%s) (%s) %s)"
          .formatted(type.java, narrow, expressions.of(Type.number(dice), scope, depth));
    }
    String left = expressions.of(type, scope, depth);
    if (form == 9) {
      return dice.word(type.isIntegral() ? "(-%s) (~%s) Math.abs(%s)" : "(-%s) Math.abs(%s)")
          .formatted(left);
    }
    String right = dice.percent(8) ? left : expressions.of(type, scope, depth);
    if (right.contains("switch") && right.equals(left)) {
      right = literal(type);
    }
    if (form == 8) {
      return "Math.%s(%s, %s)".formatted(dice.word("min max"), left, right);
    }
    String operator = operator(type);
    boolean mayDivideByZero = dice.percent(scope.rare ? 50 : 4);
    if (type.isIntegral() && "/%".contains(operator) && !mayDivideByZero) {
      right = "(" + right + " | 1)";
    }
    return "(" + left + " " + operator + " " + right + ")";
  }

  String operator(Type type) {
    return expressions.dice.word(type.isIntegral() ? "+ + - - * / % & | ^ << >> >>>" : "+ - * / %");
  }

  String condition(Scope scope, int depth) {
    Dice dice = expressions.dice;
    int form = dice.below(14);
    if (form < 6) {
      return binary(Type.number(dice), dice.word("< <= == != >= >"), scope, depth);
    }
    if (form < 8) {
      return binary(Type.BOOLEAN, dice.word("&& || && || & ^ =="), scope, depth);
    }
    if (form == 11) {
      return "((Object) %s %s %s)"
          .formatted(constantObject(), dice.word("== !="), constantObject());
    }
    Type type = form == 8 ? Type.BOOLEAN : reference();
    String one = expressions.of(type, scope, depth);
    String tested =
        dice.pick(dice.percent(50) ? expressions.outline.classes : expressions.outline.interfaces);
    return switch (form) {
      case 8 -> "(!" + one + ")";
      case 9 -> "(" + one + " " + dice.word("== !=") + " null)";
      case 10 ->
          "((Object) %s %s %s)"
              .formatted(one, dice.word("== !="), expressions.of(type, scope, depth));
      case 12 ->
          "((Object) %s instanceof %s)"
              .formatted(
                  one, dice.percent(70) ? tested : dice.word("Base String Shape[] int[] Integer"));
      default -> "((Object) %s.getClass() == %s.class)".formatted(one, tested);
    };
  }

  /** Returns a static that is another one's alias only under some settings. */
  private String constantObject() {
    return expressions.dice.percent(70)
        ? expressions.dice.word("World.ints World.moreInts World.otherInts")
        : expressions.leaf(reference(), new Scope(0));
  }

  private Type reference() {
    return Type.valueOf(expressions.dice.word("SHAPE SHAPE BASE BASE OBJECT OBJECT STRING INTS"));
  }

  private String binary(Type type, String operator, Scope scope, int depth) {
    return "(%s %s %s)"
        .formatted(
            expressions.of(type, scope, depth), operator, expressions.of(type, scope, depth));
  }

  /** Returns an int that is read off an object. */
  private String measure(Scope scope, int depth) {
    Dice dice = expressions.dice;
    int form = dice.below(8);
    if (form < 4 && scope.affords(Outline.LOW_RANK)) {
      String call =
          form < 2 ? ".applyAsInt(" : dice.word(".callHidden( .callHidden( .callPrivate(");
      String target = expressions.of(form < 2 ? Type.OPERATOR : Type.BASE, scope, depth);
      return target + call + expressions.of(Type.INT, scope, depth) + ")";
    }
    return switch (form % 4) {
      case 0 -> expressions.of(Type.INTS, scope, depth) + ".length";
      case 1 ->
          expressions.of(Type.STRING, scope, depth)
              + dice.word(".length() .hashCode() .indexOf('e') .compareTo(\"red\")");
      case 2 -> "World.mark(" + expressions.of(Type.OBJECT, scope, depth) + ")";
      default ->
          dice.word(
                  "Integer.bitCount(%s) Integer.valueOf(%s).intValue() Long.hashCode(%s) Math.negateExact(%s)")
              .formatted(expressions.of(Type.INT, scope, depth));
    };
  }
}
