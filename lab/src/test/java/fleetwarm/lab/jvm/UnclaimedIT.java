package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/** What a seeder knows and an instance lacks reaches no code by a way round the claims. */
class UnclaimedIT {
  /** The other instance differs in a way that their entries must notice. */
  private static final List<String> REFUSED_ELSEWHERE = named("mode twins throughUnsafe");

  /** Their code must hold nothing of what differs. */
  private static final List<String> SHARED_ANYWHERE =
      named("enumHash threadLocal classValue scopedValue threadIds appendix early tables lock");

  private static final String GUARDED = "Unclaimed.guarded";
  private static final String SALTS = "Unclaimed.salts";
  private static final String THROWN = "Unclaimed.thrown";

  @AutoClose private static Stage stage;
  private static Guest guest;
  private static Guest other;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    stage.javac(List.of("-d", "part"), List.of("public final class Part {}"));
    stage.javac(
        List.of("-d", "otherPart"), List.of("public final class Part implements Cloneable {}"));
    String filler = "if ((sink & 1) == 0) sink += i * 3; else sink ^= i;\n".repeat(150);
    String source = Stage.source("Unclaimed.java").replace("/*FILLER*/", filler);
    String driver = Stage.source("Driver.java");
    stage.javac(List.of("-cp", "part", "-d", "classes"), List.of(source, driver));
    stage.javac(List.of("-cp", "part", "-d", "other"), List.of(Stage.otherForm(source), driver));
    guest = guest("classes", "part");
    other = guest("other", "otherPart").withVariable("OTHER", "yes");
    List<String> methods = new ArrayList<>(List.of(GUARDED, SALTS, THROWN));
    methods.addAll(REFUSED_ELSEWHERE);
    methods.addAll(SHARED_ANYWHERE);
    Jvm seeder = guest.withOptions("--public", "Unclaimed*").seed(methods.toArray(String[]::new));
    other.copyFrom(seeder.fingerprint(), List.of("Unclaimed"));
  }

  @Test
  @Execution(CONCURRENT)
  void java_likeTheSeeder_runsCachedCode() throws Exception {
    guest.assertWarmAndRight(REFUSED_ELSEWHERE.toArray(String[]::new));
  }

  @Test
  @Execution(CONCURRENT)
  void java_otherConstantsAndFieldTypes_refusesTheCode() throws Exception {
    Jvm instance = other.instance();
    for (String method : REFUSED_ELSEWHERE) {
      instance.awaitExplanation(method, "thrown away");
      instance.call(method, 100);
    }
    other.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void java_otherHashesSaltsAndCallees_runsTheSameCode() throws Exception {
    other.assertWarmAndRight(SHARED_ANYWHERE.toArray(String[]::new));
  }

  @Test
  @Execution(CONCURRENT)
  void java_branchesThatTheSeederNeverTook_leavesTheCodeRightly() throws Exception {
    Jvm instance = other.instance();
    instance.awaitCachedCode(GUARDED);
    instance.call("Unclaimed.turn", 1);
    instance.call(GUARDED, 10);
    instance.awaitCachedCode(SALTS);
    instance.call(SALTS, 10);

    other.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void java_faultsThatTheSeederMetOften_haveTraces() throws Exception {
    Jvm instance = other.instance();
    Jvm plain = other.plain();
    instance.call("Unclaimed.preallocated", Jvm.IN_USE);
    instance.awaitInstall(THROWN);

    for (int kinds = 1; kinds <= 5; kinds++) {
      assertThat(instance.call("Unclaimed.hasTrace", kinds)).startsWith("true");
      assertThat(instance.call("Unclaimed.preallocated", kinds))
          .isEqualTo(plain.call("Unclaimed.preallocated", kinds));
    }
  }

  @Test
  @Execution(CONCURRENT)
  void seed_eventOfTheFlightRecorder_isNotShared() throws Exception {
    // The recorder generates the event's methods, which would else be refused for that alone.
    Jvm seeder =
        guest.withFlags("-XX:+PreserveFramePointer").withOptions("--public", "Unclaimed*").seeder();
    seeder.awaitPublished("Unclaimed.early");

    Sandbox.await(
        () -> {
          seeder.call("Unclaimed.recorded", Guest.HOT);
          return seeder.explain("").contains("in a way that cannot be claimed");
        });
  }

  @Test
  @Execution(CONCURRENT)
  void java_withADebugger_runsAsPlainJava() throws Exception {
    String agent =
        "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0";
    Jvm instance = guest.withFlags(agent).instance();
    instance.call("Unclaimed.mode", 20);
    Sandbox.await(() -> instance.running().err().contains("running as plain java: a debugger"));
    assertThat(instance.end().status()).isZero();
  }

  private static Guest guest(String classes, String part) {
    return stage
        .guest("--sun-misc-unsafe-memory-access=allow", "-cp", classes, "Driver")
        .withFlags("-Xbootclasspath/a:" + part, "-XX:+OmitStackTraceInFastThrow")
        .keepingApart("*::keptApart");
  }

  private static List<String> named(String methods) {
    return Stream.of(methods.split(" ")).map(method -> "Unclaimed." + method).toList();
  }
}
