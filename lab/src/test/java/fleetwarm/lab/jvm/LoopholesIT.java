package fleetwarm.lab.jvm;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The faults that a reading against HotSpot's source found. See journal/hotspot-review.md. */
class LoopholesIT {
  private static final int CALLERS = 20;
  private static final String LAST_CALLER = "Loopholes$Queued.m" + (CALLERS - 1);

  /** In one version, C2 sees that the first instruction of the fallback fails, and parses none. */
  private static final String PLUGIN =
      """
      public class Plugin implements java.util.function.IntUnaryOperator {
        public int applyAsInt(int i) {
          try { return fallback(); } catch (NoClassDefFoundError e) { return i; }
        }
        static int fallback() { %s }
      }
      class Missing { static long value; }
      """;

  @AutoClose private static Stage stage;
  private static Guest guest;
  private static Guest other;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    String failing = "long a = Missing.value, b = a, c = b, d = c, e = d; return (int) e;";
    stage.javac(List.of("-d", "one"), List.of(PLUGIN.formatted(failing)));
    stage.javac(List.of("-d", "other"), List.of(PLUGIN.formatted("return 7;")));
    Files.delete(stage.box.path("one/Missing.class"));
    String callers =
        each("static int m%d(int i) { return sole.step(i) * sole.step(i + 1); }")
            + "static int all(int i) {"
            + each("i = m%d(i);")
            + "return i; }";
    guest =
        stage
            .compile("classes", Stage.source("Loopholes.java").replace("/*CALLERS*/", callers))
            .withOptions("--code", "one")
            .withFlags(
                "-Djava.lang.invoke.MethodHandle.CUSTOMIZE_THRESHOLD=-1",
                "-XX:CompileCommand=quiet",
                "-XX:CompileCommand=dontinline,Loopholes$Queued::m*");
    Files.writeString(stage.box.path("ComputedMaker.java"), Stage.source("ComputedMaker.java"));
    assertThat(stage.shell("java ComputedMaker.java classes").status()).isZero();
    other = guest.withVariable("OTHER", "yes");
    Jvm seeder =
        guest
            .withOptions(
                "--public",
                "Loopholes$Retargeted.SITE",
                "--public",
                "Loopholes$Retargeted.TWIN",
                "--public",
                "Loopholes$Host.PLUGIN")
            .seeder();
    seeder.call("Loopholes$Logging.loadRecord", 1);
    seeder.awaitPublished(
        "Loopholes$Retargeted.early", "Loopholes$Retargeted.late", "Loopholes$Logging.isRecord");
    seeder.awaitPublished(Map.of(LAST_CALLER, "Loopholes$Queued.all"));
    seeder.awaitPublishedOrRefused("Computed.other", "a computed number or null");
    // Its code meets the trap at once, and so never lasts.
    Sandbox.await(
        () -> {
          seeder.call("Loopholes$Host.call", Guest.HOT);
          return seeder.hasPublished("Loopholes$Host.call");
        });
    assertThat(seeder.end().status()).isZero();
  }

  @Test
  void java_callSiteWhoseOldTargetIsCollected_callsTheNewOne() throws Exception {
    Jvm instance = guest.instance();
    instance.awaitCachedCode("Loopholes$Retargeted.early");
    instance.call("Loopholes$Retargeted.retarget", 1);
    awaitJudgement(instance, "Loopholes$Retargeted.late");
    instance.call("Loopholes$Retargeted.late", 100);
    guest.assertSameAsPlain(instance);
  }

  @Test
  void java_computedConstantThatWasNullInTheSeeder_givesItsOwn() throws Exception {
    Jvm instance = other.instance();
    instance.call("Computed.other", Jvm.IN_USE);
    instance.awaitCachedCode("Loopholes$Retargeted.early");
    instance.call("Computed.other", 100);
    other.assertSameAsPlain(instance);
  }

  @Test
  void java_inlinedMethodThatWasOneTrap_isClaimed() throws Exception {
    Jvm instance = other.instance();
    instance.awaitExplanation("Loopholes$Host.call", "Plugin.fallback()I has the bytecode");
    other.assertSameAsPlain(instance);
  }

  @Test
  void java_bootClassOutsideTheBaseModule_isLeftForTheServiceToLoad() throws Exception {
    Jvm instance = other.instance();
    instance.awaitExplanation("Loopholes$Logging.isRecord", "LogRecord is not there yet");
    other.assertSameAsPlain(instance);
  }

  @Test
  void java_sharedCodeLostAfterItCancelledCompiles_isCompiledAgain() throws Exception {
    Jvm instance =
        guest
            .withFlags(
                "-XX:CICompilerCount=2",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:CompileCommand=quiet",
                "-XX:CompileCommand=RepeatCompilation,Loopholes$Queued::slow,30000")
            .instance();
    instance.awaitCachedCode("Loopholes$Retargeted.early");
    instance.call("Loopholes$Queued.slow", 3000);
    instance.call("Loopholes$Queued.all", 3000);
    instance.awaitCachedCode(LAST_CALLER);
    instance.call("Loopholes$Queued.override", 1);
    Sandbox.await(
        () -> {
          instance.call("Loopholes$Queued.all", 1000);
          String code = stage.shell("jcmd " + pid(instance) + " Compiler.codelist").out();
          return code.lines()
                  .filter(line -> line.matches("\\d+ \\d 0 Loopholes\\$Queued\\.m\\d.*"))
                  .count()
              == CALLERS;
        });
    guest.assertSameAsPlain(instance);
  }

  @Test
  void java_withoutC1_runsCachedCode() throws Exception {
    guest.withFlags("-XX:-TieredCompilation").assertWarmAndRight("Loopholes$Retargeted.early");
  }

  @Test
  void seeder_whoseThreadsWaitForCompiles_saysThatItCannotSeed() throws Exception {
    Jvm seeder = guest.withFlags("-Xbatch").seeder();
    Sandbox.await(() -> seeder.running().err().contains("not seeding: its threads wait for C2"));
    seeder.call("Loopholes$Retargeted.early", Guest.HOT);
    guest.assertSameAsPlain(seeder);
  }

  private static void awaitJudgement(Jvm instance, String method) throws Exception {
    instance.call(method, Jvm.IN_USE);
    Sandbox.await(
        () ->
            instance
                .explain(method)
                .matches("(?s).*(from the cache|entry waits|entry fits|refused).*"));
  }

  private static long pid(Jvm jvm) {
    return jvm.running().process().pid();
  }

  private static String each(String format) {
    return IntStream.range(0, CALLERS).mapToObj(format::formatted).collect(joining("\n"));
  }
}
