package fleetwarm.lab.fuzz.generator;

import java.util.List;
import java.util.Locale;

/**
 * Writes reads of and writes to locals, statics, fields and array elements. There are few of each,
 * so that loads and stores often meet, through aliases too.
 */
final class Places {
  /** Something that can be assigned, and the type that it was declared with. */
  private record Place(String text, String declared) {}

  private final Expressions expressions;

  Places(Expressions expressions) {
    this.expressions = expressions;
  }

  String read(Type type, Scope scope, int depth) {
    Place place = onHeap(type, scope, depth);
    return place.declared().equals(type.java) ? place.text() : "((int) " + place.text() + ")";
  }

  /** Returns an assignment whose value has the given type. */
  String assignment(Type type, Scope scope, int depth) {
    Place place = writable(type, scope, depth);
    String text = store(place, type, scope, depth);
    return place.declared().equals(type.java) ? text : "(int) (" + text + ")";
  }

  String statement(Type type, Scope scope, int depth) {
    return store(writable(type, scope, depth), type, scope, depth) + ";";
  }

  private String store(Place place, Type type, Scope scope, int depth) {
    Dice dice = expressions.dice;
    if (type.isNumber() && dice.percent(15)) {
      return dice.word("%s++ %s-- ++%s").formatted(place.text());
    }
    String value = expressions.of(type, scope, depth);
    if (type.isNumber() && dice.percent(45)) {
      String operator = dice.word(type.isIntegral() ? "+= += -= *= ^= |= <<= >>>=" : "+= -= *= /=");
      return place.text() + " " + operator + " " + value;
    }
    return place.text() + " = (" + place.declared() + ") " + value;
  }

  private Place writable(Type type, Scope scope, int depth) {
    Dice dice = expressions.dice;
    boolean flag = dice.percent(scope.rare ? 50 : 5);
    List<Variable> variables =
        Expressions.ofType(flag ? expressions.outline.statics : scope.variables, type).stream()
            .filter(Variable::assignable)
            .toList();
    if (!variables.isEmpty() && (flag || dice.percent(60))) {
      return new Place(dice.pick(variables).name(), type.java);
    }
    return onHeap(type, scope, depth);
  }

  private Place onHeap(Type type, Scope scope, int depth) {
    Dice dice = expressions.dice;
    String declared =
        type == Type.INT && dice.percent(25) ? dice.word("byte short char") : type.java;
    String name = declared.equals(type.java) ? type.name().toLowerCase(Locale.ROOT) : declared;
    boolean hasArray = type.compareTo(Type.SHAPE) <= 0 || type == Type.OBJECT;
    if (!hasArray || dice.percent(55)) {
      return new Place(expressions.of(Type.BASE, scope, depth) + "." + name + "Field", declared);
    }
    String array = "World." + name + "s";
    if (declared.equals("int")) {
      array = expressions.of(Type.INTS, scope, depth);
    } else if (type == Type.OBJECT && dice.percent(scope.rare ? 50 : 5)) {
      array = "((Object[]) World.shapes)";
    }
    String index = expressions.of(Type.INT, scope, depth);
    String bound = dice.percent(scope.rare ? 30 : 2) ? " % 5" : " & 3";
    return new Place(
        array + "[" + (dice.percent(40) ? dice.below(2) : index + bound) + "]", declared);
  }
}
