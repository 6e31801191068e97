package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** The language's features and the library's intrinsics, on code that a seeder compiled. */
class OrdinaryJavaIT {
  private static final List<String> COLLECTORS = List.of("-XX:+UseG1GC", "-XX:+UseSerialGC");
  private static final Pattern METHOD = Pattern.compile("public static \\w+ (\\w+)\\(int i\\)");
  private static final int CALLS = 1500;

  /** A seeder's last round can miss a method. */
  private static final int MAY_BE_COLD = 2;

  private static final List<String> methods = new ArrayList<>();
  @AutoClose private static Stage stage;
  private static Guest guest;

  /** One source is a text file because the formatter knows only Java 17. */
  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    List<String> sources = new ArrayList<>();
    for (String file : List.of("Language.java.txt", "Intrinsics.java")) {
      String name = file.substring(0, file.indexOf("."));
      String source = Stage.source(file);
      sources.add(source);
      METHOD.matcher(source).results().forEach(found -> methods.add(name + "." + found.group(1)));
    }
    guest = stage.compile("classes", sources.toArray(String[]::new)).withFlags("-Xmx800m");
    List<Jvm> seeders = new ArrayList<>();
    for (String collector : COLLECTORS) {
      Jvm seeder = guest.withFlags(collector).seeder();
      for (String method : methods) {
        // The first inputs come before there is a profile, so they come again.
        seeder.call(method, CALLS);
        seeder.call(method, CALLS);
      }
      seeder.running().process().getOutputStream().close();
      seeders.add(seeder);
    }
    for (Jvm seeder : seeders) {
      guest.assertSameAsPlain(seeder);
    }
  }

  /** HotSpot's compilers are kept off the guest, so it runs cached code or is interpreted. */
  @ParameterizedTest
  @FieldSource("COLLECTORS")
  void java_seeded_runsCachedCodeAndAnswersAsPlainJava(String collector) throws Exception {
    Jvm instance =
        guest
            .withFlags(
                collector, "-Xmn16m", "-XX:+UnlockDiagnosticVMOptions", "-XX:+VerifyBeforeGC")
            .withFlags("-XX:CompileCommand=exclude,Language*::*")
            .withFlags("-XX:CompileCommand=exclude,Intrinsics::*")
            .withFlags("-XX:CompileCommand=quiet")
            .instance();
    // Its method handles still count their first calls here, and no longer did in the seeder.
    instance.awaitCachedCode("Language.records");
    for (String method : methods) {
      instance.call(method, 20);
    }
    Sandbox.await(() -> coldIn(instance).size() <= MAY_BE_COLD);
    for (String method : methods) {
      instance.call(method, CALLS);
    }

    // These seeders end before they run their code, so they do not learn which bets are lost.
    assertThat(coldIn(instance)).hasSizeLessThan(methods.size() / 3);
    guest.assertSameAsPlain(instance);
    assertThat(instance.stat("installed_from_cache")).isGreaterThan(500);
  }

  private static List<String> coldIn(Jvm instance) throws IOException {
    List<String> cold = new ArrayList<>();
    for (String method : methods) {
      if (!instance.runsCachedCode(method)) {
        cold.add(method);
      }
    }
    return cold;
  }
}
