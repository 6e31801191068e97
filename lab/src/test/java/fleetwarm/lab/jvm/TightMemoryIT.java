package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox;
import fleetwarm.lab.instance.Sandbox.Result;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service fills its heap from its first moment, or leaves little of its code cache. */
class TightMemoryIT {
  private static final String COMPILE = "Tight.compile";
  private static final String PRICE = "Tight.price";
  private static final String TAX = "Tight.tax";
  private static final int ROUNDS = 20;
  private static final int ENTRIES = 300;

  private static Stage stage;
  private static Guest guest;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    stage.javac(
        List.of("-d", "tight"), List.of(Stage.source("Tight.java"), Stage.source("Driver.java")));
    Files.writeString(
        stage.box.path("Job.java"), "class Job { Object all = java.util.List.of(1).stream(); }");
    // By default HotSpot compiles less and less once half of its code cache is used.
    guest =
        stage
            .guest("-XX:+UseSerialGC", "-Xmx64m", "-Xmn4m", "-cp", "tight", "Tight")
            .withFlags("-XX:IncreaseFirstTierCompileThresholdAt=99");

    Jvm seeder = guest.withFlags("-Dmegabytes=48").seeder();
    assertThat(seeder.call(COMPILE, ROUNDS)).startsWith("0 ");
    seeder.awaitPublished(PRICE, TAX);
    assertThat(seeder.end().err()).isEmpty();
    assertThat(seeder.stat("published_saved")).isGreaterThan(2 * ENTRIES);
  }

  @AfterAll
  static void close() {
    stage.close();
  }

  @Test
  @Execution(CONCURRENT)
  void heapThatIsNearlyFull_holdsAWarmInstance() throws Exception {
    Guest tight = guest.withFlags("-Dmegabytes=52");
    Jvm instance = tight.instance();

    instance.call(COMPILE, 2);
    instance.awaitCachedCode(PRICE);
    Sandbox.await(() -> instance.installs() > ENTRIES);
    assertThat(instance.call(COMPILE, 2)).startsWith("0 ");

    tight.assertSameAsPlain(instance);
    assertThat(instance.running().err()).isEmpty();
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(booleans = {false, true})
  void heapThatIsFullWhileTheAgentStarts_harmsNothing(boolean seeding) throws Exception {
    Guest flooded = guest.withFlags("-Dmegabytes=52", "-Dfloods=5");
    Jvm jvm = seeding ? flooded.withFlags("-XX:+UseCondCardMark").seeder() : flooded.instance();

    assertThat(jvm.call(COMPILE, 1)).startsWith("0 ");

    Result result = jvm.end();
    assertThat(result.status()).as(result.err()).isZero();
    assertThat(result.err()).doesNotContain("Exception", "\tat ");
  }

  @Test
  @Execution(CONCURRENT)
  void codeCacheThatFillsUp_takesWhatFitsAndStopsNothing() throws Exception {
    Guest cramped =
        guest.withFlags("-XX:ReservedCodeCacheSize=16m", "-XX:-UseCodeCacheFlushing", "-Xbatch");
    Jvm instance = cramped.instance();
    instance.awaitCachedCode(PRICE);

    assertThat(instance.call("Tight.fillCodeCache", 1)).startsWith("true ");

    instance.awaitExplanation(TAX, "the code cache is nearly full");
    assertThat(instance.call(TAX, 11)).startsWith("2 ");
    assertThat(instance.callCached(PRICE, 4)).startsWith("93 ");
    assertThat(instance.end().status()).isZero();
    assertThat(instance.stat("no_room")).isPositive();
  }
}
