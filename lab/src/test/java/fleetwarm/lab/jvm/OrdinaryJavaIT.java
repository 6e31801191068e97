package fleetwarm.lab.jvm;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The language's features and the library's intrinsics, on code that a seeder compiled. */
class OrdinaryJavaIT {
  private static final String EXCEPTIONS = "Language.exceptions";
  private static final String LATE_EXCEPTIONS = "Language.lateExceptions";

  /**
   * The methods that a seeder may refuse, each for just this reason. Their answers still count. A
   * proxy's own methods cannot be shared, and C2 may inline them. In a method that fails all the
   * time, C2 may leave a copy of an array unchecked.
   */
  private static final Map<String, String> EXCUSED =
      Map.of(
          "Language.proxies", "generated at run time", EXCEPTIONS, "would fail without its frame");

  private static final int CALLS = 1500;

  private static final List<String> methods = new ArrayList<>();
  @AutoClose private static Stage stage;
  private static Guest guest;

  /** One source is a text file because the formatter knows only Java 17. */
  @BeforeAll
  static void compile() throws Exception {
    stage = new Stage();
    List<String> sources = new ArrayList<>();
    for (String file : List.of("Language.java.txt", "Intrinsics.java")) {
      sources.add(withSpareLocals(Stage.source(file)));
      methods.addAll(List.of(Stage.methodsIn(file)));
    }
    guest = stage.compile("classes", sources.toArray(String[]::new)).withFlags("-Xmx800m");
  }

  /** They enlarge only the interpreter's frames, so that no method is refused for that of C2. */
  private static String withSpareLocals(String source) {
    String locals =
        IntStream.range(0, 16).mapToObj(i -> " long spare" + i + ";").collect(joining());
    return source.replaceAll("public static \\w+ \\w+\\(int i\\)[^{]*\\{", "$0" + locals);
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(strings = {"-XX:+UseG1GC", "-XX:+UseSerialGC"})
  void java_seeded_runsCachedCodeAndAnswersAsPlainJava(String collector) throws Exception {
    List<String> shared = new ArrayList<>(methods);
    shared.removeAll(EXCUSED.keySet());
    Jvm seeder =
        guest
            .withFlags(collector)
            .withOptions("--public", "Language*.*", "--public", "Intrinsics*.*")
            .seeder();
    for (String method : methods) {
      seeder.call(method, CALLS);
    }
    seeder.awaitPublished(shared.toArray(String[]::new));
    for (String method : EXCUSED.keySet()) {
      seeder.awaitPublishedOrRefused(method, EXCUSED.get(method));
    }
    if (seeder.hasPublished(EXCEPTIONS)) {
      shared.add(EXCEPTIONS);
    }
    guest.assertSameAsPlain(seeder);

    Jvm instance =
        guest
            .withFlags(
                collector, "-Xmn16m", "-XX:+UnlockDiagnosticVMOptions", "-XX:+VerifyBeforeGC")
            .instance();
    for (String method : methods) {
      instance.call(method, Jvm.SETTLED);
    }
    for (String method : shared) {
      assertThatCode(() -> Sandbox.await(() -> instance.hasHadCachedCode(method)))
          .as(() -> instance.explain(method + "("))
          .doesNotThrowAnyException();
    }
    for (String method : methods) {
      instance.call(method, CALLS);
    }
    instance.awaitCachedCode(LATE_EXCEPTIONS);
    instance.call("Language.overrun", 1);
    instance.call(LATE_EXCEPTIONS, CALLS);

    guest.assertSameAsPlain(instance);
    assertThat(instance.stat("installed_from_cache")).isGreaterThan(500);
  }
}
