package fleetwarm.hotspot.secrets;

import java.util.Random;

/** Writes a class whose initializer mixes the setting {@code pin} into some of its statics. */
final class RandomInitializer {
  static final int STATICS = 6;

  private static final int HELPERS = 2;

  private final Random random;
  private int names;
  private int callable;
  private int loops;

  RandomInitializer(long seed) {
    random = new Random(seed);
  }

  String write(String name) {
    StringBuilder text = new StringBuilder("class " + name + " {\n");
    text.append(
        "static int[] shared = new int[2]; static int pin() { return Integer.getInteger(\"pin\"); }\n");
    text.append("static class Box { int n; int[] a = new int[2]; int get() { return n; } }\n");
    text.append("static class Odd extends Box { int get() { return ++n; } }\n");
    for (; callable < HELPERS; callable++) {
      text.append("static int f" + callable + "(int x, int[] a, Box p) {\n")
          .append("int y = 1, z = 2; int[] b = {3, 4}; Box q = new Box();\n")
          .append(block(2))
          .append("if (" + condition() + ") return " + number(1) + ";\n")
          .append(block(1))
          .append("return " + number(1) + "; }\n");
    }
    for (int i = 0; i < STATICS; i++) {
      text.append("static final int S" + i + ";\n");
    }
    text.append("static { int x = 0, y = 1, z = 2; int[] a = {1, 2}, b = {3, 4};\n");
    text.append("Box p = new Box(), q = new Odd();\n");
    for (int i = 0; i < STATICS; i++) {
      text.append(statement(3)).append("S" + i + " = " + number(1) + ";\n");
    }
    return text.append("} }\n").toString();
  }

  private String oneOf(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private String array() {
    return oneOf("a", "a", "b", "b", "p.a", "q.a");
  }

  private String number(int depth) {
    return switch (random.nextInt(depth == 0 ? 12 : 18)) {
      case 0, 1, 2 -> "" + random.nextInt(5);
      case 3, 4, 5, 6, 7 -> oneOf("x", "y", "z");
      case 8 -> array() + oneOf("[0]", "[x & 1]", ".length");
      case 9 -> oneOf("p", "q") + oneOf(".n", ".get()");
      case 10, 11 -> oneOf("pin()", "x", "y");
      case 12, 13, 14 ->
          "(" + number(depth - 1) + oneOf(" + ", " ^ ", " * ") + number(depth - 1) + ")";
      case 15 -> "(" + condition() + " ? " + number(0) + " : " + number(0) + ")";
      default ->
          callable == 0
              ? "Math.abs(z)"
              : "f"
                  + random.nextInt(callable)
                  + "("
                  + number(0)
                  + ", "
                  + array()
                  + oneOf(", p)", ", q)");
    };
  }

  private String condition() {
    String test = oneOf("x", "y", "z", "pin()") + oneOf(" > ", " == ", " != ") + number(0);
    return random.nextInt(4) == 0 ? test + oneOf(" && ", " || ") + condition() : test;
  }

  private String block(int depth) {
    return statement(depth - 1) + (random.nextBoolean() ? statement(depth - 1) : "");
  }

  private String statement(int depth) {
    String name = "v" + names++;
    return switch (random.nextInt(depth <= 0 ? 10 : 19)) {
          case 0, 1, 2 -> oneOf("x", "y", "z") + " = " + number(1) + ";";
          case 3 -> oneOf("x++;", "y--;", "z = 3;");
          case 4 -> array() + oneOf("[0]", "[y & 1]") + " = " + number(1) + ";";
          case 5 -> oneOf("p", "q") + ".n = " + number(1) + ";";
          case 6 ->
              oneOf("a", "b", "p.a", "shared")
                  + " = "
                  + oneOf(array(), "a.clone()", "new int[2 + (x & 3)]")
                  + ";";
          case 7 ->
              oneOf(
                  "p = q;",
                  "q = new Odd();",
                  "p = new Box();",
                  "shared[0] = pin();",
                  "System.arraycopy(a, 0, b, 1, 1);");
          case 8 ->
              loops == 0 ? "y = z;" : "if (" + condition() + ") " + oneOf("break;", "continue;");
          case 9 ->
              random.nextInt(3) > 0
                  ? "x = y;"
                  : "if (" + condition() + " && x == 1) throw new IllegalStateException();";
          case 10, 11 -> "if (" + condition() + ") {" + block(depth) + "}";
          case 12 -> "if (" + condition() + ") {" + block(depth) + "} else {" + block(depth) + "}";
          case 13, 14 ->
              "for (int %s = 0; %1$s < (%s & 3); %1$s++) {%s}"
                  .formatted(name, number(0), loop(depth));
          case 15 ->
              "{ int %s = 0; do {%s} while (%1$s++ < 3 && (%s)); }"
                  .formatted(name, loop(depth), condition());
          case 16 ->
              "switch (%s) { case 0: %s case 1: %s break; default: %s }"
                  .formatted(number(0), block(depth), block(depth), block(depth));
          case 17 ->
              "try {%s z = 7 / (%s); %s} catch (RuntimeException %s) {%s}"
                  .formatted(block(depth), number(0), block(depth), name, block(depth));
          default -> "try {" + block(depth) + "} finally {" + block(depth) + "}";
        }
        + "\n";
  }

  private String loop(int depth) {
    loops++;
    String body = block(depth);
    loops--;
    return body;
  }
}
