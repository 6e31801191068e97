package fleetwarm.lab.jvm;

import static fleetwarm.lab.jvm.SeededShop.ORDER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.badcache.BadCache;
import fleetwarm.lab.badcache.BadCache.Fault;
import fleetwarm.lab.instance.Sandbox;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Whatever stands in the way, the service runs as under plain java, after one line that says why.
 */
class PlainStartIT {
  @RegisterExtension static final SeededShop shop = SeededShop.SHARED;

  @ParameterizedTest
  @Execution(CONCURRENT)
  @EnumSource(names = {"REFUSES", "STAYS_SILENT", "TRICKLES", "ANSWERS_GARBAGE"})
  void badCache(Fault fault) throws Exception {
    try (BadCache bad = new BadCache(fault, shop.stage.cache, shop.stage.box.path(""))) {
      expectPlain(shop.with().withOptions("--cache", bad.address()), "the cache is away");
    }
  }

  /** Each class of ours costs the service's start a third of a millisecond or more. */
  @Test
  @Execution(CONCURRENT)
  void silentCache_costsOnlyTheWait_andIsUsedOnceItAnswers() throws Exception {
    Path log = shop.stage.box.path("silent-cache.log");
    try (var bad = new BadCache(Fault.STAYS_SILENT, shop.stage.cache, shop.stage.box.path(""))) {
      Jvm instance =
          shop.with("-Xlog:class+load:file=" + log + ":none:filecount=0")
              .withOptions("--cache", bad.address())
              .instance();
      Sandbox.await(() -> instance.running().err().contains("the cache is away"));

      assertThat(Files.readAllLines(log))
          .filteredOn(line -> line.startsWith("fleetwarm."))
          .hasSizeBetween(1, 50)
          .noneMatch(line -> line.matches("\\S*\\.(Fingerprint|Sealer|Sharing|Symbols) .*"));
      bad.heal();
      instance.awaitCachedCode(ORDER);
      assertThat(instance.end().err()).contains("the cache is back").hasLineCount(2);
    }
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({
    "--key-file absent.key, cannot read the fleet key",
    "--seed --key-file absent.key, cannot read the fleet key",
    "--seed --cache=, not seeding: name the cache"
  })
  void badOptions(String options, String words) throws Exception {
    expectPlain(shop.with().withOptions(options.split(" ")), words);
  }

  @Test
  @Execution(CONCURRENT)
  void badAddressInAVariable() throws Exception {
    Guest guest = shop.with().withVariable("FLEETWARM_RELAY", "no:such:address");

    expectPlain(guest, "running as plain java");
  }

  @Test
  @Execution(CONCURRENT)
  void anotherFleetsKey() throws Exception {
    shop.stage.box.run("keygen stranger.key");

    expectPlain(shop.with().withOptions("--key-file", "stranger.key"), "key");
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({
    "-Xint, is turned off",
    "-XX:TieredStopAtLevel=1, is turned off",
    "-XX:+UseShenandoahGC, only G1 and",
    "-XX:ReservedCodeCacheSize=12m, no room for the agent",
    "-XX:ReservedCodeCacheSize=12582912, no room for the agent"
  })
  void unfitJvm(String flags, String words) throws Exception {
    expectPlain(shop.with(flags.split(" ")), words);
  }

  @Test
  @Execution(CONCURRENT)
  void olderJdk() throws Exception {
    assumeTrue(Runtime.version().feature() < 25, "Maven runs on no older JDK");

    expectPlain(
        shop.with().withVariable("JAVA_HOME", System.getProperty("java.home")), "needs JDK 25");
  }

  private static void expectPlain(Guest guest, String words) throws Exception {
    Jvm instance = guest.instance();
    instance.call(ORDER, Jvm.IN_USE);
    Sandbox.await(() -> instance.running().err().contains("\n"));
    instance.call(ORDER, 1000);

    assertThat(instance.runsCachedCode(ORDER)).isFalse();
    guest.assertSameAsPlain(instance);
    assertThat(instance.running().err()).startsWith("fleetwarm: ").contains(words).hasLineCount(1);
  }
}
