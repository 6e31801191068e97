package fleetwarm.runtime.library;

import com.sun.source.util.JavacTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.TypeMirror;
import javax.tools.ToolProvider;

/**
 * Writes a program that calls each promised member of the value classes on every combination of
 * some awkward arguments. The members come from javac's own list for Java 17, so none is forgotten.
 */
public final class MemberSweep {
  private static final String BOXES = "Boolean Byte Character Short Integer Long Float Double";
  private static final String PRIMITIVES = "boolean byte char short int long float double";
  private static final String TEXTS = PRIMITIVES + " void String char[] String[] ";

  /** Sample values by type. They are made anew for each call, since a call may change them. */
  private static final Map<String, String> SAMPLES = new HashMap<>();

  static {
    SAMPLES.put("boolean", "true, false");
    SAMPLES.put("byte", "0, -1, 7, 127, -128");
    SAMPLES.put("char", "'a', 'Z', '7', ' ', '\\u00df', '\\ud83d', '\\ude00', '\\uffff'");
    SAMPLES.put("short", "0, -1, 300, 32767, -32768");
    SAMPLES.put("int", "0, 1, -1, 3, 16, -37, 'l', 0x1F600, Integer.MAX_VALUE, Integer.MIN_VALUE");
    SAMPLES.put("size", "0, 1, -1, 3, 'l'");
    SAMPLES.put("long", "0, 1, -1, 65, -5000000000L, Long.MAX_VALUE, Long.MIN_VALUE");
    SAMPLES.put("float", "0f, -0f, 2.5f, -0.1f, 3e9f, Float.NaN, -1 / 0f, Float.MIN_VALUE");
    SAMPLES.put("double", "0d, -0d, 2.5, -0.1, -2.5, 1e19, Double.NaN, 1 / 0d, Double.MIN_VALUE");
    SAMPLES.put(
        "String",
        "null, \"\", \"l\", \" Hello,\\n l\\u00e4nd \\ud83d\\ude00,\", \"-12\", \"0x1F\", \"1e3\", \"True\", \"(\", \"count\", \"big\", \"on\"");
    SAMPLES.put("StringBuilder", "new StringBuilder(), new StringBuilder(\"ab\\ud83d\\ude00\")");
    SAMPLES.put("CharSequence", "null, \"\", \"l\", new StringBuilder(\"lo\")");
    SAMPLES.put("Object", "null, \"l\", \"-12\", 1, 1L, 2.5, 'a', true");
    SAMPLES.put("Comparator", "null, (a, b) -> String.valueOf(b).compareTo(String.valueOf(a))");
    SAMPLES.put("IntFunction", "null, i -> \"x\" + i, i -> i");
    SAMPLES.put("Supplier", "null, () -> \"why\"");
    SAMPLES.put("Class", "String[].class, Object[].class");
    SAMPLES.put(
        "Object[]",
        "null, {}, {\"z\", \"l\", \"a\"}, {1, null, \"l\"}, new String[] {\"l\", \"b\"}");
    SAMPLES.put("CharSequence[]", "null, {}, {\"a\", null, new StringBuilder(\"b\")}");
    for (int i = 0; i < 8; i++) {
      String primitive = PRIMITIVES.split(" ")[i];
      String values = SAMPLES.get(primitive);
      SAMPLES.put(primitive + "[]", "null, {}, {" + values + "}");
      SAMPLES.put(
          BOXES.split(" ")[i],
          "null, (" + primitive + ") " + values.replace(", ", ", (" + primitive + ") "));
    }
  }

  private static final String PROGRAM =
      """
      import java.util.*;
      import java.util.function.*;

      public class Main {
        static int digest;

        static void note(Object value) { digest = 31 * digest + show(value).hashCode(); }

        static String show(Object value) {
          ARRAYS
          return value == null ? "null" : value.getClass().getName() + value;
        }

        static void report(String member) { System.out.println(member + " " + digest); digest = 0; }

        public static void main(String[] args) { CALLS }

        METHODS
      }
      """;

  private final JavacTask javac =
      (JavacTask)
          ToolProvider.getSystemJavaCompiler()
              .getTask(null, null, null, List.of("--release", "17"), null, null);
  private final StringBuilder methods = new StringBuilder();
  private final StringBuilder calls = new StringBuilder();
  private int count;

  private MemberSweep() {}

  /** Returns the text of {@code Main.java}. It prints a digest of each member's results. */
  public static String source() {
    MemberSweep sweep = new MemberSweep();
    for (String name : ("String StringBuilder Math StrictMath " + BOXES).split(" ")) {
      sweep.addClass("java.lang." + name);
    }
    sweep.addClass("java.util.Arrays");
    sweep.addClass("java.util.Objects");
    StringBuilder arrays = new StringBuilder();
    for (String type : (PRIMITIVES + " Object").split(" ")) {
      arrays.append(
          "if (value instanceof %s[] a) return a.getClass() + Arrays.toString(a);\n"
              .formatted(type));
    }
    return PROGRAM
        .replace("ARRAYS", arrays)
        .replace("CALLS", sweep.calls)
        .replace("METHODS", sweep.methods);
  }

  private void addClass(String name) {
    TypeElement type = javac.getElements().getTypeElement(name);
    for (var element : javac.getElements().getAllMembers(type)) {
      if (element instanceof ExecutableElement member
          && member.getModifiers().contains(Modifier.PUBLIC)) {
        List<String> parameters =
            member.getParameters().stream().map(p -> simple(p.asType())).toList();
        String owner = type.getSimpleName().toString();
        if (!member.getEnclosingElement().toString().equals("java.lang.Object")
            && isPromised(owner, member, parameters)) {
          addMember(owner, member, parameters);
        }
      }
    }
  }

  private boolean isPromised(String owner, ExecutableElement member, List<String> parameters) {
    String name = member.getSimpleName().toString();
    boolean plain =
        parameters.stream().allMatch(type -> has(TEXTS, type))
            && has(TEXTS + owner, simple(member.getReturnType()));
    return SAMPLES.keySet().containsAll(parameters)
        && switch (owner) {
          case "String" -> plain || has("equals valueOf contains replace join subSequence", name);
          case "StringBuilder" ->
              has(
                  "<init> append insert length charAt setLength setCharAt reverse toString isEmpty subSequence",
                  name);
          case "Math", "StrictMath" -> !name.equals("random");
          case "Arrays" ->
              has(
                  "fill copyOf copyOfRange equals hashCode toString setAll sort binarySearch",
                  name);
          case "Objects" ->
              has("equals hashCode hash toString requireNonNull isNull nonNull", name);
          default -> !name.equals("<init>") && (plain || has("equals compareTo get" + owner, name));
        };
  }

  private void addMember(String owner, ExecutableElement member, List<String> parameters) {
    boolean constructor = member.getKind() == ElementKind.CONSTRUCTOR;
    boolean instance = !constructor && !member.getModifiers().contains(Modifier.STATIC);
    List<String> types = new ArrayList<>(parameters);
    if (instance) {
      types.add(0, owner);
    }
    boolean sized = Set.of("String", "StringBuilder", "Arrays").contains(owner);
    StringBuilder loops = new StringBuilder();
    StringBuilder values = new StringBuilder();
    StringBuilder after = new StringBuilder();
    List<String> names = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      String type = types.get(i);
      String samples =
          "new %s[] {%s}".formatted(type, SAMPLES.get(sized && type.equals("int") ? "size" : type));
      loops.append("for (int i%d = %s.length - 1; i%1$d >= 0; i%1$d--) ".formatted(i, samples));
      values.append("%s v%d = (%s)[i%2$d];".formatted(type, i, samples));
      after.append(has("Comparator IntFunction Supplier", type) ? "" : "note(v" + i + ");");
      names.add("v" + i);
    }
    String target =
        constructor
            ? "new " + owner
            : (instance ? names.remove(0) : owner) + "." + member.getSimpleName();
    String call = target + "(" + String.join(", ", names) + ")";
    boolean answers = constructor || !simple(member.getReturnType()).equals("void");
    methods.append(
        """
        static void m%d() { %s { %s
          try { %s; %s } catch (RuntimeException e) { note(e.getClass()); } }
          report("%s %s"); }
        """
            .formatted(
                count, loops, values, answers ? "note(" + call + ")" : call, after, owner, member));
    calls.append("m" + count++ + "();\n");
  }

  private String simple(TypeMirror type) {
    return javac.getTypes().erasure(type).toString().replace("...", "[]").replaceAll(".*\\.", "");
  }

  private static boolean has(String words, String word) {
    return List.of(words.split(" ")).contains(word);
  }
}
