package fleetwarm.lab.fuzz.generator;

import java.util.List;

/** Writes statements and whole bodies. Every statement can complete normally, as javac sees it. */
final class Statements {
  private enum Form implements Dice.Weighted {
    NOTE(12),
    DECLARE(14),
    ASSIGN(18),
    CALL(10),
    SHUFFLE(6),
    READ_TWICE(6),
    CROWD(1),
    MATCH(2),
    LEAVE(6),
    PRINT(1),
    // These hold other statements.
    IF(9),
    RARELY(10),
    LOOP(10),
    SWITCH(4),
    TRY(7);

    private final int weight;

    Form(int weight) {
      this.weight = weight;
    }

    @Override
    public int weight() {
      return weight;
    }
  }

  private static final int DEPTH = 2;
  private static final String CAUGHT =
      "RuntimeException Throwable Throwable Oops ArithmeticException NullPointerException"
          + " LinkageError IndexOutOfBoundsException|ClassCastException";

  private final Expressions expressions;
  private boolean handlersAllowed = true;

  Statements(Expressions expressions) {
    this.expressions = expressions;
  }

  /** Returns a body in braces that ends by returning a value. */
  String body(Scope scope, Type result, int statements, int nesting) {
    return "{\n"
        + several(scope, statements, nesting)
        + noteLocals(scope, statements > 0 ? 50 : 0)
        + "return "
        + value(result, scope)
        + ";\n}\n";
  }

  String several(Scope scope, int count, int nesting) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < count; i++) {
      text.append(one(scope, nesting)).append('\n');
    }
    return text.toString();
  }

  /** For a switch expression, in which javac 17 compiles some handlers to code that is invalid. */
  String withoutHandlers(Scope scope) {
    boolean before = handlersAllowed;
    handlersAllowed = false;
    String text = one(scope, before ? 1 : 0);
    handlersAllowed = before;
    return text;
  }

  private String one(Scope scope, int nesting) {
    Dice dice = expressions.dice;
    Form form = dice.construct(Form.values());
    if ((nesting == 0 && form.compareTo(Form.IF) >= 0) || (form == Form.TRY && !handlersAllowed)) {
      form = dice.percent(50) ? Form.ASSIGN : Form.CALL;
    }
    Type type = Type.any(dice);
    int inner = nesting - 1;
    return switch (form) {
      case NOTE -> note(value(type, scope));
      case DECLARE -> declare(type, scope);
      case ASSIGN -> expressions.places.statement(type, scope, DEPTH);
      case CALL -> call(scope);
      case SHUFFLE -> shuffle(scope);
      case READ_TWICE -> readTwice(type, scope);
      case CROWD -> crowd(scope);
      case MATCH -> match(scope);
      case LEAVE -> leave(scope);
      case PRINT -> print(scope);
      case IF ->
          "if ("
              + value(Type.BOOLEAN, scope)
              + ") "
              + block(scope, inner)
              + (dice.percent(50) ? " else " + block(scope, inner) : "");
      case RARELY -> "if " + expressions.rareCondition(scope) + " " + block(scope.rarely(), inner);
      case LOOP -> loop(scope, inner);
      case SWITCH -> switchStatement(scope, inner);
      case TRY -> tryStatement(scope, inner);
    };
  }

  private String block(Scope scope, int nesting) {
    return "{\n" + several(scope.nested(), expressions.dice.between(1, 2), nesting) + "}";
  }

  private String value(Type type, Scope scope) {
    return expressions.of(type, scope, expressions.dice.between(1, DEPTH + 1));
  }

  /** A wrong value in a local shows only if something reads it, above all in a handler. */
  private String noteLocals(Scope scope, int percent) {
    StringBuilder text = new StringBuilder();
    for (Variable local : scope.variables) {
      text.append(expressions.dice.percent(percent) ? note(local.name()) : "");
    }
    return text.toString();
  }

  private static String note(String value) {
    return "World.note(" + value + ");";
  }

  private String declare(Type type, Scope scope) {
    String value = value(type, scope);
    return type.java + " " + scope.declare(type, true) + " = " + value + ";";
  }

  private String call(Scope scope) {
    Outline outline = expressions.outline;
    List<Method> methods = expressions.dice.percent(50) ? outline.virtuals : outline.staticMethods;
    String call = expressions.call(methods, Type.LONG, scope, 1);
    return note(call != null ? call : value(Type.INT, scope));
  }

  /** Swapping locals in a loop or a branch makes the moves that register allocators get wrong. */
  private String shuffle(Scope scope) {
    Dice dice = expressions.dice;
    List<Variable> locals = scope.variables.stream().filter(Variable::assignable).toList();
    if (locals.isEmpty()) {
      return declare(Type.INT, scope);
    }
    Variable first = dice.pick(locals);
    Type type = first.type();
    String second = dice.pick(Expressions.ofType(locals, type)).name();
    String last = dice.percent(70) ? second : value(type, scope);
    String saved = scope.declare(type, true);
    return "%s %s = %s; %s = %s; %s = %s;"
        .formatted(type.java, saved, first.name(), first.name(), last, second, saved);
  }

  /** The second read may reuse the first only if what stands between cannot have changed it. */
  private String readTwice(Type type, Scope scope) {
    Dice dice = expressions.dice;
    String read =
        dice.percent(50)
            ? expressions.places.read(type, scope, 0)
            : dice.pick(Expressions.ofType(expressions.outline.statics, type)).name();
    String between =
        switch (dice.below(3)) {
          case 0 -> expressions.places.statement(type, scope, 0);
          case 1 -> call(scope);
          default -> "if " + expressions.rareCondition(scope) + " " + block(scope.rarely(), 0);
        };
    return type.java
        + " "
        + scope.declare(type, true)
        + " = "
        + read
        + "; "
        + between
        + " "
        + note(read);
  }

  /** Many values at once, so that registers, slots and bit sets outgrow their first sizes. */
  private String crowd(Scope scope) {
    StringBuilder text = new StringBuilder();
    for (int i = expressions.dice.between(4, 24); i > 0; i--) {
      Type type = Type.number(expressions.dice);
      String value = expressions.leaf(type, scope) + " + " + i;
      text.append(type.java + " " + scope.declare(type, true) + " = " + value + "; ");
    }
    return text.toString();
  }

  /** It tests a plain value, because javac 17 crashes on a pattern after a boxed condition. */
  private String match(Scope scope) {
    String name = scope.freshName("match");
    String tested =
        expressions.leaf(expressions.dice.percent(50) ? Type.SHAPE : Type.OBJECT, scope);
    Scope inner = scope.nested();
    inner.variables.add(new Variable("((Base) " + name + ")", Type.BASE, false));
    String type = expressions.dice.pick(expressions.outline.classes);
    return "if (%s instanceof %s %s) %s".formatted(tested, type, name, block(inner, 0));
  }

  private String leave(Scope scope) {
    Dice dice = expressions.dice;
    boolean rare = !scope.rare && dice.percent(60);
    String test =
        "if (" + (rare ? expressions.rareCondition(scope) : value(Type.BOOLEAN, scope)) + ") ";
    if (!scope.loops.isEmpty() && dice.percent(70)) {
      return test + dice.word("break continue") + " " + dice.pick(scope.loops) + ";";
    }
    if (scope.result != null && dice.percent(rare || scope.rare ? 50 : 90)) {
      return test + "return " + value(scope.result, scope) + ";";
    }
    return test + "throw new Oops(" + expressions.leaf(Type.INT, scope) + ");";
  }

  private String print(Scope scope) {
    return switch (expressions.dice.below(3)) {
      case 0 -> "System.out.println(" + value(Type.number(expressions.dice), scope) + ");";
      case 1 -> "System.err.println(System.identityHashCode(" + value(Type.OBJECT, scope) + "));";
      default -> "World.tryIntern(" + value(Type.STRING, scope) + ");";
    };
  }

  private String loop(Scope scope, int nesting) {
    Dice dice = expressions.dice;
    int most = dice.between(2, scope.repeats == 1 ? 7 : 3);
    String bound =
        dice.percent(50)
            ? "" + most
            : "(" + expressions.leaf(Type.INT, scope) + " & 7) % " + (most + 1);
    Scope inner = scope.nested();
    inner.repeats *= most;
    String label = inner.freshName("loop");
    inner.loops.add(label);
    String counter = inner.declare(Type.INT, false);
    String start = "int " + counter + " = 0; ";
    String body = block(inner, nesting);
    if (dice.percent(30)) {
      body = "{ " + shuffle(inner.nested()) + body + " }";
    }
    return switch (dice.below(6)) {
      case 3 ->
          "{ %s%s: while (true) { if (%s++ >= %s) break; %s } }"
              .formatted(start, label, counter, bound, body);
      case 0 -> "{ %s%s: while (%s++ < %s) %s }".formatted(start, label, counter, bound, body);
      case 1 -> "{ %s%s: do %s while (++%s < %s); }".formatted(start, label, body, counter, bound);
      case 2 ->
          "%s: for (int %s : %s) %s"
              .formatted(label, counter, expressions.leaf(Type.INTS, scope), body);
      default ->
          "%s: for (%s%s < %s; %s++) %s".formatted(label, start, counter, bound, counter, body);
    };
  }

  private String switchStatement(Scope scope, int nesting) {
    Dice dice = expressions.dice;
    int kind = dice.below(4);
    String selector =
        switch (kind) {
          case 0 -> value(Type.STRING, scope);
          case 1 -> "Color.values()[" + value(Type.INT, scope) + " & 3]";
          default -> value(Type.INT, scope) + (kind == 2 ? " & 3" : "");
        };
    String keys =
        List.of("\"red\" \"Aa\" \"BB\"", "RED BLUE BLACK", "0 1 2", "0x80000000 1 65535").get(kind);
    StringBuilder text = new StringBuilder("switch (" + selector + ") {\n");
    for (String key : keys.split(" ")) {
      text.append("case ").append(key).append(": ");
      text.append(dice.percent(70) ? block(scope, Math.min(nesting, 1)) : "");
      text.append(dice.percent(70) ? " break;\n" : "\n");
    }
    return text.append(dice.percent(50) ? "default: " + block(scope, 0) : "")
        .append("}")
        .toString();
  }

  private String overwrite(Scope scope) {
    StringBuilder text = new StringBuilder();
    for (Variable local : scope.variables) {
      if (local.assignable() && expressions.dice.percent(50)) {
        text.append(local.name() + " = " + expressions.constant(local.type(), scope) + "; ");
      }
    }
    return text.toString();
  }

  private String tryStatement(Scope scope, int nesting) {
    Dice dice = expressions.dice;
    String resource =
        dice.percent(15)
            ? "(Door %s = new Door(%s)) ".formatted(scope.freshName("door"), value(Type.INT, scope))
            : "";
    Scope risky = dice.percent(50) ? scope.rarely() : scope;
    String body = block(risky, nesting);
    if (dice.percent(40)) {
      // Only the handler reads the old values of what this overwrites.
      body = "{ " + call(scope.rarely()) + leave(scope) + overwrite(scope) + body + " }";
    }
    StringBuilder text = new StringBuilder("try " + resource + body);
    boolean caught = dice.percent(80);
    if (caught) {
      String name = scope.freshName("thrown");
      text.append(
          " catch (%s %s) { World.caught(%s); %s%s }"
              .formatted(dice.word(CAUGHT), name, name, noteLocals(scope, 60), block(scope, 0)));
    }
    if (!caught || dice.percent(25)) {
      text.append(" finally ").append(block(scope, 0));
    }
    return text.toString();
  }
}
