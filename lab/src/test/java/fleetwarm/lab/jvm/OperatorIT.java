package fleetwarm.lab.jvm;

import static fleetwarm.lab.jvm.SeededShop.ORDER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox;
import fleetwarm.lab.instance.Sandbox.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The common differences from a seeder do no harm, and an operator learns of the others. */
class OperatorIT {
  @RegisterExtension static final SeededShop shop = SeededShop.SHARED;

  private static final String SOME_WARM = "(?s).*\"warm\": ?[1-9].*";

  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(
      strings = {
        "--add-opens=java.base/java.util=ALL-UNNAMED",
        "-Xmx256m -XX:HeapBaseMinAddress=4g"
      })
  void commonDifference_startsWarm(String flags) throws Exception {
    shop.with(flags.split(" ")).assertWarmAndRight(ORDER);
  }

  @Test
  @Execution(CONCURRENT)
  void heapsOnEitherSideOf2Gb_withNoBaseAddress_shareCodeOnTheirSide() throws Exception {
    try (Stage own = new Stage()) {
      Guest guest = own.guest("-cp", shop.stage.box.path(SeededShop.JAR).toString(), "shop.Driver");
      guest.withFlags("-Xmx2040m").seed(ORDER);
      guest.withFlags("-Xmx3g").seed(ORDER);

      guest.withFlags("-Xmx2g").assertWarmAndRight(ORDER);
      guest.withFlags("-Xmx2560m").assertWarmAndRight(ORDER);
      guest.withFlags("-Xmx256m").assertWarmAndRight(ORDER);
    }
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(strings = {"256m", "4g"})
  void heapsOnEitherSideOf2Gb_withOneBaseAddress_shareCode(String base) throws Exception {
    try (Stage own = new Stage()) {
      Guest guest =
          own.guest("-cp", shop.stage.box.path(SeededShop.JAR).toString(), "shop.Driver")
              .withFlags("-XX:HeapBaseMinAddress=" + base);
      guest.withFlags("-Xmx2g").seed(ORDER);

      guest.withFlags("-Xmx2560m").assertWarmAndRight(ORDER);
      guest.withFlags("-Xmx256m").assertWarmAndRight(ORDER);
    }
  }

  @Test
  @Execution(CONCURRENT)
  void coldInstance_saysInOneLineWhatDiffers() throws Exception {
    shop.stage.box.run("keygen --reader cold.key");
    Guest guest = shop.with("-XX:+UseSerialGC", "-XX:+UseCompactObjectHeaders");
    Jvm instance = guest.withOptions("--key-file", "cold.key").instance();

    Sandbox.await(() -> instance.running().err().contains("\n"));

    assertThat(instance.end().err())
        .contains("starting cold", "'" + SeededShop.NAME + "'", "UseSerialGC is true here")
        .hasLineCount(1);
  }

  @Test
  @Execution(CONCURRENT)
  void runningInstance_offersMetrics_andCountsAsWarmInStatus() throws Exception {
    String address = "127.0.0.1:" + Sandbox.freePort();
    Jvm instance = shop.with().withOptions("--metrics", address).instance();
    instance.awaitCachedCode(ORDER);

    Sandbox.await(() -> scrape(address).contains("\nfleetwarm_instance_warm 1\n"));

    assertThat(scrape(address))
        .containsPattern("\nfleetwarm_instance_installed_from_cache_total [1-9]")
        .contains("\nfleetwarm_instance_cache_reachable 1\n");
    Sandbox.await(() -> shop.stage.shell("\"$FLEETWARM\" status --json").out().matches(SOME_WARM));
    Jvm second = shop.with().withOptions("--metrics", address).instance();
    second.awaitCachedCode(ORDER);
    assertThat(second.end().err()).contains("cannot offer metrics at " + address).hasLineCount(1);
    assertThat(instance.end().err()).isEmpty();
  }

  @Test
  @Execution(CONCURRENT)
  void metrics_whileTheCacheIsAway_saySo() throws Exception {
    String address = "localhost:" + Sandbox.freePort();
    String nowhere = "127.0.0.1:" + Sandbox.freePort();
    Jvm instance = shop.with().withOptions("--metrics", address, "--cache", nowhere).instance();

    Sandbox.await(() -> scrape(address).contains("\nfleetwarm_instance_cache_reachable 0\n"));

    assertThat(instance.end().status()).isZero();
  }

  /** The launcher finds the first obstacle, and the agent the second. */
  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({"-XX:+RecordDynamicDumpInfo, may write an archive", "-XX:+UseShenandoahGC, only G1"})
  void await_seederThatCannotSeed_saysWhyAtOnce(String flag, String words) throws Exception {
    Jvm seeder = shop.with(flag).withOptions("--run=1", "--name=unfit" + flag).seeder();

    Result result =
        shop.stage.shell("\"$FLEETWARM\" await --run=1 --timeout 1h --name=unfit" + flag);

    assertThat(result.err()).contains("cannot seed", words);
    assertThat(seeder.end().status()).isZero();
  }

  private static String scrape(String address) throws Exception {
    return shop.stage.shell("curl -fs --noproxy '*' " + address + "/metrics").out();
  }
}
