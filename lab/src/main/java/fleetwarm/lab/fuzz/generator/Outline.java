package fleetwarm.lab.fuzz.generator;

import java.util.ArrayList;
import java.util.List;

/** The names and signatures of one program, drawn before any body is written. */
final class Outline {
  static final int SETTINGS = 6;
  static final int PHASES = 4;
  static final int SLOTS = 4;
  static final int PLUGINS = 2;
  static final List<String> EDITIONS = List.of("one", "two");

  /** The rank of the lambdas behind {@link Type#OPERATOR} and of package-private methods. */
  static final int LOW_RANK = 1;

  /** Classes that hold statics and static methods. */
  final List<String> holders = new ArrayList<>();

  final List<Variable> statics = new ArrayList<>();
  final List<Method> staticMethods = new ArrayList<>();

  /** The methods of {@code Shape}. */
  final List<Method> virtuals = new ArrayList<>();

  /** The methods that requests call. */
  final List<Method> entries = new ArrayList<>();

  final List<String> interfaces = new ArrayList<>();

  /** The subclasses of {@code Base}. The first is what hot paths allocate. */
  final List<String> classes = new ArrayList<>();

  Outline(Dice dice) {
    numbered(holders, "H", dice.between(2, 4));
    numbered(interfaces, "I", dice.between(1, 3));
    numbered(classes, "C", dice.between(2, 4));
    for (Type type : Type.values()) {
      addStatic(dice, type);
    }
    for (int i = dice.between(2, 5); i > 0; i--) {
      addStatic(dice, Type.any(dice));
    }
    for (int i = dice.between(3, 6); i > 0; i--) {
      staticMethods.add(method(dice, dice.pick(holders), "s" + i, dice.below(Scope.TOP_RANK)));
    }
    virtuals.add(method(dice, "Shape", "v0", 0));
    virtuals.add(method(dice, "Shape", "v1", dice.between(1, 2)));
    for (int i = dice.between(2, 3); i > 0; i--) {
      entries.add(new Method("Main", "e" + i, Scope.TOP_RANK, Type.INT, List.of(Type.INT)));
    }
  }

  /** Returns how many kinds of object {@code Main.make} knows. */
  int makeable() {
    return classes.size() + Hierarchy.OTHER_SHAPES.size() + PLUGINS;
  }

  List<Variable> flags() {
    return statics.stream().filter(Variable::assignable).toList();
  }

  private void addStatic(Dice dice, Type type) {
    boolean flag = statics.isEmpty() || dice.percent(50);
    String name = dice.pick(holders) + (flag ? ".flag" : ".K") + statics.size();
    statics.add(new Variable(name, type, flag));
  }

  private static Method method(Dice dice, String owner, String name, int rank) {
    List<Type> parameters = new ArrayList<>(List.of(Type.INT));
    for (int i = dice.below(3); i > 0; i--) {
      parameters.add(dice.below(parameters.size() + 1), Type.any(dice));
    }
    return new Method(owner, name, rank, Type.any(dice), parameters);
  }

  private static void numbered(List<String> names, String stem, int count) {
    for (int i = 0; i < count; i++) {
      names.add(stem + i);
    }
  }
}
