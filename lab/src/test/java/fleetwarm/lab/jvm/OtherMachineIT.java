package fleetwarm.lab.jvm;

import static fleetwarm.lab.jvm.SeededShop.ORDER;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Instances whose JVM or build differs from the seeder's, which ran G1 with a heap of 8 GB. */
class OtherMachineIT {
  @RegisterExtension static final SeededShop shop = SeededShop.SHARED;

  /** Cached code then meets many collections, each of which checks the heap. */
  private static final String STRAIN = " -Xmn4m -XX:+UnlockDiagnosticVMOptions -XX:+VerifyAfterGC";

  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(strings = {"-Xmx5g", "-Xmx24g", "-XX:G1HeapRegionSize=1m", "-XX:-TieredCompilation"})
  void sameEncoding_startsWarm(String flag) throws Exception {
    Guest guest = shop.with((flag + STRAIN).split(" "));
    Jvm instance = guest.instance();

    instance.awaitCachedCode(ORDER);
    instance.callCached(ORDER, 100_000);

    guest.assertSameAsPlain(instance);
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(
      strings = {
        "-XX:+UseSerialGC",
        "-XX:+UseParallelGC",
        "-XX:-UseCompressedOops",
        "-XX:+UseCompactObjectHeaders",
        "-XX:ObjectAlignmentInBytes=16",
        "-XX:HeapBaseMinAddress=64g",
        "-Xmx40g",
        "-XX:-UsePopCountInstruction",
        "-XX:-CompactStrings",
        "-XX:GCCardSizeInBytes=128",
        "-XX:-PrintWarnings -XX:LockingMode=1",
        "-XX:AutoBoxCacheMax=2000",
        "-XX:+OmitStackTraceInFastThrow"
      })
  void otherCollectorEncodingOrFlag_isAnotherBuild(String flags) throws Exception {
    assertThat(shop.with(flags.split(" ")).fingerprint()).isNotEqualTo(shop.fingerprint);
  }

  @Test
  @Execution(CONCURRENT)
  void fewerFeatures_isAnotherBuild() throws Exception {
    Guest guest = shop.with("-XX:UseAVX=0");
    Jvm instance = guest.instance();

    instance.awaitExplanation(ORDER, "no entries for this build");
    assertThat(instance.runsCachedCode(ORDER)).isFalse();
    instance.call(ORDER, 1000);

    guest.assertSameAsPlain(instance);
    assertThat(instance.fingerprint()).isNotEqualTo(shop.fingerprint);
  }

  /** The JVM may then encode classes in another way, or in the same way from another base. */
  @Test
  @Execution(CONCURRENT)
  void noClassDataSharing_isRight() throws Exception {
    Guest guest = shop.with(("-Xshare:off" + STRAIN).split(" "));
    Jvm instance = guest.instance();

    instance.call(ORDER, Jvm.IN_USE);
    Sandbox.await(
        () -> instance.runsCachedCode(ORDER) || instance.explain(ORDER).contains("no entries"));
    instance.call(ORDER, 100_000);

    guest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void otherBuildOfTheJdk_isAnotherBuild() throws Exception {
    String copy =
        """
        cp -rs "$0/." jdk
        for file in bin/java lib/libjli.so lib/server/libjvm.so; do
          cp --remove-destination "$0/$file" "jdk/$file"
        done
        """;
    List<String> command = List.of("sh", "-ec", copy, shop.stage.jdk.toRealPath().toString());
    assertThat(shop.stage.box.start(Map.of(), command).endInput().err()).isEmpty();
    Guest guest = shop.with().withVariable("JAVA_HOME", shop.stage.box.path("jdk").toString());
    assertThat(guest.fingerprint()).isEqualTo(shop.fingerprint);

    // Debug information comes and goes at the end.
    Path library = shop.stage.box.path("jdk/lib/server/libjvm.so");
    Files.write(library, new byte[1], APPEND);
    assertThat(guest.fingerprint()).isEqualTo(shop.fingerprint);

    byte[] bytes = Files.readAllBytes(library);
    int id = new String(bytes, 0, 4096, ISO_8859_1).indexOf("\3\0\0\0GNU\0");
    assumeTrue(id > 0, "this JDK has no build id");
    bytes[id + 8]++;
    Files.write(library, bytes);

    assertThat(guest.fingerprint()).isNotEqualTo(shop.fingerprint);
  }

  @Test
  @Execution(CONCURRENT)
  void changedByteInAJar_sharesNothing_butRepackingKeepsAll() throws Exception {
    Sandbox box = shop.stage.box;
    box.jar("shop", "repacked.jar", 1);
    assertThat(box.start(Map.of(), List.of("cp", "-r", "shop", "changed")).endInput().err())
        .isEmpty();
    byte[] bytes = Files.readAllBytes(box.path("changed/shop/Shop$Open.class"));
    bytes[new String(bytes, ISO_8859_1).indexOf("OPEN_NUMBER")]++;
    Files.write(box.path("changed/shop/Shop$Open.class"), bytes);
    box.jar("changed", "changed.jar", 0);
    Guest repacked = shop.from("repacked.jar").withFlags("-XX:+UseG1GC", "-Xmx8g");
    Guest changed = shop.from("changed.jar").withFlags("-XX:+UseG1GC", "-Xmx8g");
    Jvm instance = changed.instance();

    repacked.assertWarmAndRight(ORDER);
    instance.awaitExplanation(ORDER, "no entries for this build");

    changed.assertSameAsPlain(instance);
    assertThat(instance.fingerprint()).isNotEqualTo(shop.fingerprint);
    assertThat(instance.stat("entries_received")).isZero();
  }
}
