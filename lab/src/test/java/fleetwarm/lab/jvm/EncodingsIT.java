package fleetwarm.lab.jvm;

import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Under each collector and encoding, code moves to an instance whose heap lies elsewhere. It meets
 * many collections there, each of which checks the heap.
 */
class EncodingsIT {
  /** The homes of further JDKs to try, with colons between them. */
  private static final String OTHER_JDKS = "FLEETWARM_TEST_JDKS";

  private static final String STRAIN = " -Xmn8m -XX:+UnlockDiagnosticVMOptions -XX:+VerifyAfterGC";

  @AutoClose private static Stage stage;
  private static Guest guest;

  @BeforeAll
  static void compile() throws Exception {
    stage = new Stage();
    guest = stage.compile("classes", Stage.source("Patches.java")).keepingApart("*::keptApart");
  }

  /** The flags of both, those of the seeder, and those of the instance. Each row is a build. */
  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({
    "-XX:+UseG1GC, -Xmx8g -XX:G1HeapRegionSize=32m, -Xmx5g -XX:G1HeapRegionSize=1m",
    "-XX:+UseG1GC -XX:-UseCompressedOops -XX:UseAVX=0, -Xmx1g, -Xmx40g",
    "-XX:+UseG1GC -Xmx1g, -XX:HeapBaseMinAddress=64g, -XX:HeapBaseMinAddress=100g",
    "-XX:+UseG1GC -Xshare:off, -Xmx200m, -Xmx1g",
    "-XX:+UseG1GC, -Xmx200m -Xshare:off, -Xmx1g",
    "-XX:+UseSerialGC, -Xmx1g, -Xmx200m -Xshare:off",
    "-XX:+UseSerialGC, -Xmx200m, -Xmx1g",
    "-XX:+UseSerialGC -Xshare:off -XX:+UseCompactObjectHeaders, -Xmx5g, -Xmx8g",
    "-XX:+UseZGC, -Xmx200m, -Xmx2g -XX:ZCollectionIntervalMinor=0.1",
    "-XX:+UseParallelGC, -Xmx5g, -Xmx24g",
    "-XX:+UseParallelGC -XX:+UseCompactObjectHeaders -XX:ObjectAlignmentInBytes=16, -Xmx5g, -Xmx40g"
  })
  void otherHeap_runsCachedCodeRightly(String both, String seeder, String instance)
      throws Exception {
    expectShared(guest.withFlags(both.split(" ")), seeder, instance);
  }

  @Test
  @Execution(CONCURRENT)
  void otherJdks_eachSharesWithItself() throws Exception {
    String homes = System.getenv().getOrDefault(OTHER_JDKS, "");
    assumeTrue(!homes.isEmpty(), "Skipped: name further builds of JDK 25 in " + OTHER_JDKS);

    for (String home : homes.split(":", -1)) {
      for (String flags :
          List.of("-XX:+UseG1GC -XX:+UseCompactObjectHeaders", "-XX:+UseSerialGC")) {
        expectShared(
            guest.withVariable("JAVA_HOME", home).withFlags(flags.split(" ")), "-Xmx8g", "-Xmx5g");
      }
    }
  }

  private static void expectShared(Guest both, String seeder, String instance) throws Exception {
    String[] methods = Stage.methodsIn("Patches.java");
    both.withFlags(seeder.split(" ")).withOptions("--public", "Patches.UNSAFE").seed(methods);
    both.withFlags((instance + STRAIN).split(" ")).assertWarmAndRight(methods);
  }
}
