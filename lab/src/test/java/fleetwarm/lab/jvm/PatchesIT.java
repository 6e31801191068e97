package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each kind of patch is needed: code that lacks it crashes its JVM, or gives a wrong answer. */
class PatchesIT {
  /** For each method of {@code Patches}, the kind of patch to drop from it. */
  private static final Map<String, String> KINDS =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("codeHeader", "code_header"),
              Map.entry("allocation", "metadata"),
              Map.entry("exactClass", "narrow_class"),
              Map.entry("metadata", "metadata"),
              Map.entry("metadataTable", "metadata_table"),
              Map.entry("object", "object"),
              Map.entry("narrowObject", "narrow_object"),
              Map.entry("objectTable", "object_table"),
              Map.entry("ownAddress", "own_address"),
              Map.entry("distance", "distance"),
              Map.entry("libraryAddress", "library_address"),
              Map.entry("crcTable", "library_address"),
              Map.entry("allocationFlag", "library_address"),
              Map.entry("stubAddress", "stub_address"),
              Map.entry("classBase", "class_base"),
              Map.entry("cardTable", "card_table"),
              Map.entry("regionShift", "region_shift")));

  @AutoClose private static Stage stage;
  private static String fingerprint;
  private static Guest honest;
  private static Guest forged;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    stage.compile("classes", Stage.source("Patches.java"));
    stage.box.compile("extra", "public class Extra {}");
    honest = guest("classes");
    forged = guest("classes:extra");
    fingerprint =
        honest
            .withOptions("--public", "Patches.UNSAFE")
            .seed(Stage.methodsIn("Patches.java"))
            .fingerprint();
    List<String> orders = new ArrayList<>();
    KINDS.forEach((method, kind) -> orders.add("Patches." + method + "(=" + kind));
    forged.copyFrom(fingerprint, orders);
  }

  static Set<String> methods() {
    return KINDS.keySet();
  }

  @Test
  @Execution(CONCURRENT)
  void probes_coverEveryKindOfPatchInThePack() throws Exception {
    assertThat(stage.kindsIn(fingerprint, "patches")).hasSameElementsAs(KINDS.values());
  }

  @Test
  @Execution(CONCURRENT)
  void kept_isRight() throws Exception {
    Jvm instance = honest.instance();
    for (String method : methods()) {
      instance.awaitCachedCode("Patches." + method);
      instance.callCached("Patches." + method, 1000);
    }
    instance.call("Patches.arm", 1);
    for (String method : methods()) {
      instance.call("Patches." + method, Jvm.IN_USE);
    }
    honest.assertSameAsPlain(instance);
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @MethodSource("methods")
  void dropped_crashesOrIsWrong(String name) throws Exception {
    String method = "Patches." + name;
    Jvm instance = forged.instance();
    Process process = instance.running().process();
    try {
      instance.call(method, Jvm.SETTLED);
    } catch (AssertionError crashedAlready) {
      assertThat(process.isAlive()).isFalse();
    }
    Sandbox.await(() -> instance.runsCachedCode(method) || !process.isAlive());

    assertThatThrownBy(
            () -> {
              instance.call(method, 1000);
              instance.call("Patches.arm", 1);
              instance.call(method, Jvm.IN_USE);
              forged.assertSameAsPlain(instance);
            })
        .isInstanceOfAny(AssertionError.class, IOException.class);
  }

  /** Under compact headers, an allocation loads the header from its class. */
  private static Guest guest(String classPath) {
    return stage
        .guest("-cp", classPath, "Driver")
        .withFlags("-XX:+UseG1GC", "-XX:+UseCompactObjectHeaders", "-Xms64m", "-Xmx64m", "-Xmn8m")
        .withFlags("-XX:+UnlockDiagnosticVMOptions", "-XX:+VerifyAfterGC")
        .keepingApart("*::keptApart");
  }
}
