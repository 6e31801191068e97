package fleetwarm.lab.fuzz.generator;

import fleetwarm.lab.fuzz.program.History;
import fleetwarm.lab.fuzz.program.Scenario;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Turns a seed into a guest service, and the histories of a publisher and a consumer. */
public final class Generator {
  private static final String IMPORTS = "import a.*; import b.*; import java.util.function.*;\n";
  private static final String SUPPORT = resource("support.txt");

  private final Dice dice;
  private final Outline outline;
  private final Expressions expressions;
  private final Initializers initializers;

  private Generator(long seed) {
    dice = new Dice(seed);
    outline = new Outline(dice);
    expressions = new Expressions(dice, outline);
    initializers = new Initializers(expressions);
  }

  public static Scenario scenario(long seed) {
    Generator generator = new Generator(seed);
    String source = generator.source();
    Histories histories = new Histories(generator.dice, generator.outline);
    History publisher = histories.first();
    return new Scenario(source, publisher, histories.relativeOf(publisher));
  }

  private String source() {
    Map<String, StringBuilder> packages = new Hierarchy(expressions, initializers).write();
    StringBuilder text = new StringBuilder(SUPPORT);
    packages.forEach(
        (name, types) -> text.append("package " + name + ";\n" + IMPORTS).append(types));
    text.append("package a;\n").append(IMPORTS);
    outline.holders.forEach(name -> text.append(holder(name)));
    return text.append(main()).toString();
  }

  private String holder(String name) {
    StringBuilder text = new StringBuilder("public class " + name);
    int index = outline.holders.indexOf(name);
    text.append(
        index > 0 && dice.percent(25) ? " extends " + outline.holders.get(dice.below(index)) : "");
    List<String> members = new ArrayList<>();
    for (Variable variable : outline.statics) {
      if (variable.name().startsWith(name + ".")) {
        members.add(
            "public static %s%s %s = %s;\n"
                .formatted(
                    variable.assignable() ? "" : "final ",
                    variable.type().java,
                    variable.name().substring(name.length() + 1),
                    initializers.firstValue(variable.type())));
      }
    }
    if (dice.percent(70)) {
      members.add(dice.below(members.size() + 1), initializers.block(name, ""));
    }
    for (Method method : outline.staticMethods) {
      if (method.owner().equals(name)) {
        members.add(staticMethod(method, dice.between(0, 3), 2));
      }
    }
    return text.append(" {\n").append(String.join("", members)).append("}\n").toString();
  }

  private String staticMethod(Method method, int statements, int nesting) {
    Scope scope = Scope.of(method);
    StringBuilder locals = new StringBuilder("{ ");
    for (int i = dice.below(statements + 1); i > 0; i--) {
      String value = expressions.of(Type.INT, scope, 1);
      locals.append("int " + scope.declare(Type.INT, true) + " = " + value + "; ");
    }
    String body =
        locals
            + expressions.statements.body(scope, method.result(), statements, nesting).substring(1);
    if (method.rank() < Scope.TOP_RANK && dice.percent(12)) {
      String itself = method.name() + method.parameterNames();
      body = "{ if (World.again()) World.note(" + itself + ");" + body.substring(1);
    }
    return "public static "
        + (dice.percent(5) ? "synchronized " : "")
        + method.signature()
        + " "
        + body;
  }

  /** The service's class answers the requests that {@link Histories} writes. */
  private String main() {
    StringBuilder text = new StringBuilder("public class Main {\n");
    outline.entries.forEach(entry -> text.append(staticMethod(entry, dice.between(2, 5), 3)));
    List<String> makes = new ArrayList<>();
    outline.classes.forEach(name -> makes.add("new " + name + "()"));
    makes.addAll(Hierarchy.OTHER_SHAPES);
    for (int i = 0; i < Outline.PLUGINS; i++) {
      makes.add("World.plugin(\"plugins.P" + i + "\")");
    }
    Scope scope = new Scope(0).rarely();
    scope.variables.add(new Variable("x", Type.INT, false));
    List<String> calls = outline.entries.stream().map(entry -> entry.name() + "(x)").toList();
    List<String> flips =
        outline.flags().stream()
            .map(
                flag ->
                    "World.mark("
                        + flag.name()
                        + " = "
                        + expressions.leaf(flag.type(), scope)
                        + ")")
            .toList();
    return text.append(selector("Shape make(int which)", makes))
        .append(selector("long call(int which, int x)", calls))
        .append(selector("long flip(int which, int x)", flips))
        .append("public static String handle(String request) { return World.serve(request); }\n}\n")
        .toString();
  }

  private static String selector(String signature, List<String> values) {
    StringBuilder text = new StringBuilder("public static " + signature + " { switch (which) {\n");
    for (int i = 0; i < values.size(); i++) {
      text.append(i + 1 < values.size() ? "case " + i : "default");
      text.append(": return ").append(values.get(i)).append(";\n");
    }
    return text.append("} }\n").toString();
  }

  static String resource(String name) {
    try (InputStream in = Generator.class.getResourceAsStream("/guests/fuzz/" + name)) {
      return new String(Objects.requireNonNull(in).readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
