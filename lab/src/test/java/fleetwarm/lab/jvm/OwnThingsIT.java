package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox;
import fleetwarm.lab.instance.Sandbox.Result;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The agent keeps its threads, failures, messages and options to itself. */
class OwnThingsIT {
  private static Stage stage;

  @BeforeAll
  static void compile() throws Exception {
    stage = new Stage();
    stage.javac(List.of("-d", "landlord"), List.of(Stage.source("Landlord.java")));
  }

  @AfterAll
  static void close() {
    stage.close();
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(booleans = {false, true})
  void threads_areNotInTheServicesGroup(boolean seeding) throws Exception {
    Guest guest = stage.guest("-cp", "landlord", "Landlord", "threads");
    Jvm jvm = seeding ? guest.seeder() : guest.instance();
    Sandbox.await(() -> !jvm.explain("").isEmpty());

    assertThat(jvm.end().out()).isEqualTo("[main]\n");
  }

  @Test
  @Execution(CONCURRENT)
  void fullHeap_isSilentAndHarmless() throws Exception {
    Jvm jvm = stage.guest("-Xmx32m", "-cp", "landlord", "Landlord", "heap").instance();
    Sandbox.await(() -> !jvm.explain("").isEmpty());

    Result result = jvm.end();

    assertThat(result.out()).isEqualTo("recovered\n");
    assertThat(result.err()).doesNotContain("OutOfMemory", "no more shared code");
    assertThat(result.status()).isZero();
  }

  @Test
  @Execution(CONCURRENT)
  void messages_passTheServicesSystemErrBy() throws Exception {
    Guest guest = stage.guest("-cp", "landlord", "Landlord", "threads");
    Jvm jvm = guest.withOptions("--cache", "127.0.0.1:" + Sandbox.freePort()).instance();
    Sandbox.await(() -> jvm.running().err().contains("the cache is away"));

    assertThat(jvm.end().out()).isEqualTo("[main]\n");
  }

  /** The parent halts, so any statistics would be the child's. */
  @Test
  @Execution(CONCURRENT)
  void childJvm_inheritsNeitherSeedNorStats() throws Exception {
    Result result =
        stage.shell(
            """
            home=${FLEETWARM%/*}
            export LD_PRELOAD="$home/lib/libfleetwarm.so"
            export FLEETWARM_OPTIONS='--seed --name v1 --stats family.json'
            java -cp landlord Landlord parent
            """);

    assertThat(result.status()).as(result.err()).isZero();
    assertThat(stage.box.path("family.json")).doesNotExist();
  }
}
