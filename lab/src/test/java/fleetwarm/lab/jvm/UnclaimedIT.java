package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a seeder knows and an instance lacks reaches no code by a way round the claims. */
class UnclaimedIT {
  private static final String[] METHODS = {
    "Unclaimed.cachedBox",
    "Unclaimed.mode",
    "Unclaimed.twins",
    "Unclaimed.throughUnsafe",
    "Unclaimed.secretViaArray",
    "Unclaimed.secretViaBranch"
  };

  @AutoClose private static Stage stage;
  private static Guest guest;
  private static Guest other;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    stage.javac(List.of("-d", "part"), List.of("public final class Part {}"));
    stage.javac(List.of("-d", "other"), List.of("public final class Part implements Cloneable {}"));
    String filler = "if ((sink & 1) == 0) sink += i * 3; else sink ^= i;\n".repeat(150);
    stage.javac(
        List.of("-cp", "part", "-d", "classes"),
        List.of(
            Stage.source("Unclaimed.java").replace("/*FILLER*/", filler),
            Stage.source("Driver.java")));
    Guest base =
        stage
            .guest("--sun-misc-unsafe-memory-access=allow", "-cp", "classes", "Driver")
            .withOptions("--public", "Unclaimed$Holder.OFFSET");
    guest = base.withFlags("-Xbootclasspath/a:part").withVariable("PIN", "271828182");
    other =
        base.withFlags("-Xbootclasspath/a:other")
            .withVariable("PIN", "314159265")
            .withVariable("OTHER", "yes");
    // Another boot class path makes another build, which would never meet this code.
    other.copyFrom(guest.seed(METHODS).fingerprint(), List.of("Unclaimed."));
  }

  @Test
  void java_likeTheSeeder_runsCachedCode() throws Exception {
    guest.assertWarmAndRight(METHODS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Unclaimed.mode", "Unclaimed.twins", "Unclaimed.throughUnsafe"})
  void java_unlikeTheSeeder_answersAsPlainJava(String method) throws Exception {
    assertRightOnceJudged(other, method);
  }

  @Test
  void java_largerCacheOfBoxes_answersAsPlainJava() throws Exception {
    assertRightOnceJudged(guest.withFlags("-XX:AutoBoxCacheMax=2000"), "Unclaimed.cachedBox");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Unclaimed.secretViaArray", "Unclaimed.secretViaBranch"})
  void java_anotherSecret_runsTheSameCode(String method) throws Exception {
    other.assertWarmAndRight(method);
  }

  @Test
  void java_withADebugger_runsAsPlainJava() throws Exception {
    String agent =
        "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0";
    Jvm instance = guest.withFlags(agent).instance();
    instance.call("Unclaimed.mode", 20);
    Sandbox.await(() -> instance.running().err().contains("running as plain java: a debugger"));
    assertThat(instance.end().status()).isZero();
  }

  /** Whether the entry is taken or refused, the answers are right. */
  private static void assertRightOnceJudged(Guest guest, String method) throws Exception {
    Jvm instance = guest.instance();
    instance.call(method, 20);
    Sandbox.await(
        () ->
            instance.runsCachedCode(method) || instance.explain(method).contains("expected that"));
    instance.call(method, 100);
    guest.assertSameAsPlain(instance);
  }
}
