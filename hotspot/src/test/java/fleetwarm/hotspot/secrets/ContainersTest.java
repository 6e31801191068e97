package fleetwarm.hotspot.secrets;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.secrets.Publicity.Level;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gives a secret to each parameter of each method of a builder or a collection, in turn. */
class ContainersTest {
  /** For each type of parameter, an argument from the build and a secret one. */
  private static final Map<Class<?>, List<String>> ARGUMENTS =
      Map.ofEntries(
          Map.entry(boolean.class, List.of("true", "pin() > 1")),
          Map.entry(char.class, List.of("'a'", "(char) pin()")),
          Map.entry(int.class, List.of("1", "pin()")),
          Map.entry(long.class, List.of("1L", "(long) pin()")),
          Map.entry(float.class, List.of("1f", "(float) pin()")),
          Map.entry(double.class, List.of("1d", "(double) pin()")),
          Map.entry(char[].class, List.of("new char[4]", "new char[] {(char) pin(), 0, 0, 0}")),
          Map.entry(String.class, List.of("\"a\"", "\"\" + pin()")),
          Map.entry(Object.class, List.of("(Object) \"a\"", "(Object) pin()")),
          Map.entry(
              CharSequence.class, List.of("(CharSequence) \"a\"", "(CharSequence) (\"\" + pin())")),
          Map.entry(
              StringBuffer.class, List.of("new StringBuffer()", "new StringBuffer(\"\" + pin())")));

  /** The methods that change nothing. */
  private static final String QUERIES =
      "charAt|codePoint.*|offsetByCodePoints|sub.*|(lastI|i)ndexOf|contains.*|equals|compareTo|get|getChars"
          + "|getOrDefault|wait|listIterator|ensureCapacity|(next|previous).*Bit|.*Key|.*Entry"
          + "|(head|tail)Map";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "java.lang.StringBuilder | () | append(1000) | toString()",
        "java.lang.StringBuffer | () | append(1000) | toString()",
        "java.util.StringJoiner | (\",\") | add(\"a\") | toString()",
        "java.util.BitSet | () | set(1) | hashCode()",
        "java.util.ArrayList | () | add(\"a\") | toString()",
        "java.util.LinkedList | () | add(\"a\") | toString()",
        "java.util.ArrayDeque | () | add(\"a\") | toString()",
        "java.util.HashSet | () | add(\"a\") | toString()",
        "java.util.HashMap | () | put(\"a\", \"a\") | toString()",
        "java.util.TreeMap | () | put(\"a\", \"a\") | toString()"
      })
  void of_contentAfterACallWithASecret_isPrivate(
      Class<?> type, String made, String filling, String content, @TempDir Path folder)
      throws Exception {
    List<String> calls = callsOf(type);
    StringBuilder source = new StringBuilder();
    for (int i = 0; i < calls.size(); i++) {
      source.append(
          """
          class Case%d {
            static int pin() { return Integer.getInteger("pin"); }
            static final Object CONTENT;
            static { var made = new %s%s; made.%s; made.%s; CONTENT = made.%s; }
          }
          """
              .formatted(i, type.getName(), made, filling, calls.get(i), content));
    }
    Path file = Files.writeString(folder.resolve("Cases.java"), source);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-nowarn", "" + file))
        .isZero();

    Publicity publicity =
        new Publicity(new KnownFiles().takingAllForTheJdk().cover(folder), List.of());
    List<String> leaks = new ArrayList<>();
    try (URLClassLoader loader = new URLClassLoader(new URL[] {folder.toUri().toURL()})) {
      for (int i = 0; i < calls.size(); i++) {
        Class<?> holder = loader.loadClass("Case" + i);
        assertThat(publicity.provenance().mayTravel(holder, "<clinit>", "()V")).isTrue();
        if (publicity.of(holder, "CONTENT") != Level.PRIVATE) {
          leaks.add(calls.get(i));
        }
      }
    }
    assertThat(calls).isNotEmpty();
    assertThat(leaks).isEmpty();
  }

  private static List<String> callsOf(Class<?> type) {
    List<String> calls = new ArrayList<>();
    for (Method method : type.getMethods()) {
      List<Class<?>> parameters = List.of(method.getParameterTypes());
      if (Modifier.isStatic(method.getModifiers())
          || method.getName().matches(QUERIES)
          || !ARGUMENTS.keySet().containsAll(parameters)) {
        continue;
      }
      for (int secret = 0; secret < parameters.size(); secret++) {
        StringJoiner call = new StringJoiner(", ", method.getName() + "(", ")");
        for (int i = 0; i < parameters.size(); i++) {
          call.add(ARGUMENTS.get(parameters.get(i)).get(i == secret ? 1 : 0));
        }
        calls.add(call.toString());
      }
    }
    return calls;
  }
}
