package fleetwarm.lab.fuzz.generator;

import fleetwarm.lab.fuzz.program.Program;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Writes the subtypes of {@code Shape}: interfaces with default and re-abstracted methods, classes
 * in two packages, plugins, a record, an enum, a lambda, and a class that was compiled against
 * older interfaces and so has missing or conflicting methods.
 */
final class Hierarchy {
  /** How to make each shape that is neither a subclass of {@code Base} nor a plugin. */
  static final List<String> OTHER_SHAPES =
      List.of("new Pair(1, \"red\")", "Suit.ODD", "Lambdas.shape(3)", "(Shape) new Stale()");

  /** A type, with what javac's rules for inheriting need to know of it. */
  private static final class Node {
    final String name;
    final boolean isInterface;
    final Set<Node> ancestors = new HashSet<>();
    final Set<Method> declared = new HashSet<>();
    final Set<Method> implemented = new HashSet<>();
    boolean widensHidden;

    Node(String name, boolean isInterface, List<Node> parents) {
      this.name = name;
      this.isInterface = isInterface;
      for (Node parent : parents) {
        ancestors.add(parent);
        ancestors.addAll(parent.ancestors);
        widensHidden |= parent.widensHidden;
      }
    }

    /** Returns the declarations that this type inherits for a method. A class's always wins. */
    List<Node> inherited(Method method) {
      List<Node> all = ancestors.stream().filter(node -> node.declared.contains(method)).toList();
      List<Node> classes = all.stream().filter(node -> !node.isInterface).toList();
      List<Node> rivals = classes.isEmpty() ? all : classes;
      return rivals.stream()
          .filter(node -> rivals.stream().noneMatch(other -> other.ancestors.contains(node)))
          .toList();
    }
  }

  private static final Method HIDDEN =
      new Method("Base", "hidden", Outline.LOW_RANK, Type.INT, List.of(Type.INT));

  private final Expressions expressions;
  private final Dice dice;
  private final Outline outline;
  private final Initializers initializers;
  private final Map<String, StringBuilder> packages = new TreeMap<>();
  private final List<Node> interfaces = new ArrayList<>();
  private final List<Node> classes = new ArrayList<>();

  Hierarchy(Expressions expressions, Initializers initializers) {
    this.expressions = expressions;
    this.dice = expressions.dice;
    this.outline = expressions.outline;
    this.initializers = initializers;
  }

  /** Returns the text of each package's types. */
  Map<String, StringBuilder> write() {
    addInterface("Shape", List.of());
    outline.interfaces.forEach(name -> addInterface(name, someInterfaces(1)));
    Node base = new Node("Base", false, List.of(interfaces.get(0)));
    add("a", "abstract class Base extends Fields implements Shape", baseMembers(base));
    classes.add(base);
    outline.classes.forEach(name -> classes.add(addClass(dice.word("a b"), name)));
    for (int i = 0; i < Outline.PLUGINS; i++) {
      for (String edition : Outline.EDITIONS) {
        addClass("plugins", "P" + i + Program.EDITION_MARK + edition);
      }
    }
    addOtherShape("record Pair(int number, String text)", "");
    addOtherShape(
        "enum Suit", "EVEN, ODD { @Override public String toString() { return \"odd\"; } };\n");
    addLambda();
    addStale();
    return packages;
  }

  private void addInterface(String name, List<Node> parents) {
    Node node = new Node(name, true, parents);
    StringBuilder members = new StringBuilder();
    for (Method method : outline.virtuals) {
      if (node.inherited(method).size() != 1 || dice.percent(45)) {
        node.declared.add(method);
        members.append(
            dice.percent(60) ? "default " + implement(node, method) : method.signature() + ";\n");
      }
    }
    if (dice.percent(30)) {
      members
          .append("int ")
          .append(name)
          .append("_READY = World.say(\"")
          .append(name)
          .append("\");\n");
    }
    add("a", "interface " + name + listed(" extends ", parents), members);
    interfaces.add(node);
  }

  private String baseMembers(Node base) {
    Method secret = new Method("Base", "own", Outline.LOW_RANK, Type.INT, List.of(Type.INT));
    return methods(base, false)
        + implement(base, HIDDEN)
        + ("private " + implement(base, secret))
        + """
        public Base() { baseField = this; shapeField = this; objectField = this; }
        public Base with(int value) { intField = value; return this; }
        public int callHidden(int x) { return hidden(x); }
        public int callPrivate(int x) { return own(x); }
        """;
  }

  private Node addClass(String packageName, String name) {
    Node superclass = dice.pick(classes);
    List<Node> implemented = someInterfaces(0);
    List<Node> parents = new ArrayList<>(implemented);
    parents.add(superclass);
    Node node = new Node(name, false, parents);
    StringBuilder members =
        new StringBuilder(dice.percent(30) ? "long padding; Object more;\n" : "");
    members.append(methods(node, true));
    if (dice.percent(40)) {
      // Whether this overrides Base's depends on the packages and on who widened it before.
      node.widensHidden |= dice.percent(30);
      members.append(node.widensHidden ? "public " : "").append(implement(node, HIDDEN));
    }
    members.append(dice.percent(20) ? "private int own(int x) { return x - 77; }\n" : "");
    members.append(dice.percent(classes.size() == 1 ? 10 : 55) ? initializers.ofClass(name) : "");
    add(
        packageName,
        "class " + name + " extends " + superclass.name + listed(" implements ", implemented),
        members);
    return node;
  }

  private void addOtherShape(String header, String constants) {
    List<Node> parents = someInterfaces(1);
    add(
        "b",
        header + listed(" implements ", parents),
        constants + methods(new Node(header, true, parents), true));
  }

  private void addLambda() {
    Method single = dice.pick(outline.virtuals);
    Node node = new Node("Single", true, List.of(interfaces.get(0)));
    StringBuilder members = new StringBuilder();
    for (Method method : outline.virtuals) {
      members.append(
          method.equals(single)
              ? method.signature() + ";\n"
              : "default " + implement(node, method));
    }
    add("b", "interface Single extends Shape", members);
    Scope scope = Scope.of(single);
    scope.variables.add(new Variable("captured", Type.INT, false));
    String lambda =
        single.parameterNames()
            + " -> "
            + expressions.statements.body(scope, single.result(), 0, 0);
    add(
        "b",
        "class Lambdas",
        "public static Single shape(int captured) { return " + lambda + "; }\n");
  }

  private void addStale() {
    List<String> standIns = new ArrayList<>();
    for (Node node : someInterfaces(1)) {
      standIns.add(node.name + Program.STAND_IN);
      add("a", "interface " + node.name + Program.STAND_IN, "");
    }
    add("b", "class Stale implements " + String.join(", ", standIns), "");
  }

  /** Returns the methods that javac demands of a class, and some more. */
  private String methods(Node node, boolean concrete) {
    StringBuilder members = new StringBuilder();
    for (Method method : outline.virtuals) {
      List<Node> inherited = node.inherited(method);
      boolean hasOne = inherited.size() == 1 && inherited.get(0).implemented.contains(method);
      if ((concrete && !hasOne) || dice.percent(25)) {
        node.declared.add(method);
        members.append("public ").append(implement(node, method));
      }
    }
    return members.toString();
  }

  private String implement(Node node, Method method) {
    Scope scope = Scope.of(method);
    String prologue = "World.note(" + dice.below(1000) + "); ";
    if (!node.isInterface) {
      scope.variables.add(new Variable("((Base) this)", Type.BASE, false));
      List<Node> inherited = outline.virtuals.contains(method) ? node.inherited(method) : List.of();
      if (inherited.size() == 1 && !inherited.get(0).isInterface && dice.percent(30)) {
        prologue += "World.note(super." + method.name() + method.parameterNames() + "); ";
      }
    }
    node.implemented.add(method);
    String body = expressions.statements.body(scope, method.result(), dice.percent(25) ? 1 : 0, 1);
    return method.signature() + " { " + prologue + body.substring(1);
  }

  private List<Node> someInterfaces(int least) {
    List<Node> chosen = new ArrayList<>();
    for (int i = dice.between(least, 2); i > 0; i--) {
      Node node = dice.pick(interfaces);
      if (!chosen.contains(node)) {
        chosen.add(node);
      }
    }
    return chosen;
  }

  private static String listed(String keyword, List<Node> nodes) {
    return nodes.isEmpty()
        ? ""
        : keyword + String.join(", ", nodes.stream().map(node -> node.name).toList());
  }

  private void add(String packageName, String header, CharSequence members) {
    packages
        .computeIfAbsent(packageName, name -> new StringBuilder())
        .append("public ")
        .append(header)
        .append(" {\n")
        .append(members)
        .append("}\n");
  }
}
