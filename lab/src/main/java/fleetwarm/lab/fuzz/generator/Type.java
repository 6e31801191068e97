package fleetwarm.lab.fuzz.generator;

import java.util.List;

/** The types of generated expressions. */
enum Type {
  INT("int"),
  LONG("long"),
  FLOAT("float"),
  DOUBLE("double"),
  BOOLEAN("boolean"),
  /** The root interface of the hierarchy. */
  SHAPE("Shape"),
  /** The root class of the hierarchy, which has the fields. */
  BASE("Base"),
  /** A library interface, which lambdas implement. */
  OPERATOR("IntUnaryOperator"),
  INTS("int[]"),
  STRING("String"),
  OBJECT("Object");

  private static final List<Type> NUMBERS = List.of(INT, INT, INT, INT, LONG, LONG, FLOAT, DOUBLE);

  final String java;

  Type(String java) {
    this.java = java;
  }

  static Type number(Dice dice) {
    return dice.pick(NUMBERS);
  }

  static Type any(Dice dice) {
    return dice.percent(55) ? number(dice) : dice.pick(List.of(values()));
  }

  boolean isNumber() {
    return compareTo(DOUBLE) <= 0;
  }

  boolean isIntegral() {
    return this == INT || this == LONG;
  }
}
