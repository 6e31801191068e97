package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Each kind of claim, assumption and relocation is needed. An instance that differs from the seeder
 * in just that respect is right with the seeder's entry, and wrong with a copy that lacks it.
 */
class SafeguardsIT {
  /** The kinds that the program itself breaks, with what explain says of each. */
  private static final Map<String, String> OBJECTIONS =
      new TreeMap<>(
          Map.of(
              "ClassShape", "Box has the shape",
              "SameBytecode", "it has other bytecode",
              "Visible", "that loader has another class of this name",
              "Initialized", "Late is initialized",
              "ExactClass", "it is a Probes$ExactClass$Multiply",
              "ConstantValue", "FLAG is 0",
              "IsNull", "it is not null",
              "ArrayLength", "TABLE has the length 4",
              "Identity", "they differ"));

  static final List<String> CLAIMS = List.copyOf(OBJECTIONS.keySet());
  static final List<String> ASSUMPTIONS =
      List.of("SOLE_TARGET", "NO_SUBTYPE", "SOLE_SUBTYPE", "NO_FINALIZER");
  static final List<String> RELOCATIONS =
      List.of("class", "method", "object", "foreign", "stub", "marker");

  private static final List<String> OTHER_CLAIMS = List.of("Present", "VmSetting", "CpuFeature");
  private static final String[] OTHER_LOCKING = {"-XX:-PrintWarnings", "-XX:LockingMode=1"};
  private static final String NO_AVX2 = "-XX:UseAVX=1";

  @AutoClose private static Stage stage;
  private static Guest seeded;
  private static Guest honest;
  private static Guest forged;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    String source = Stage.source("Probes.java");
    List<String> kinds =
        Stream.of(CLAIMS, OTHER_CLAIMS, ASSUMPTIONS, RELOCATIONS).flatMap(List::stream).toList();
    seeded = stage.compile("seeded", source);
    String[] runs = kinds.stream().map(SafeguardsIT::run).toArray(String[]::new);
    String fingerprint = seeded.seed(runs).fingerprint();

    String other = Stage.otherForm(source);
    honest = stage.compile("other", other).withVariable("OTHER", "true");
    honest.copyFrom(fingerprint, kinds.stream().map(kind -> cached(kind) + "(").toList());
    stage.box.compile("extra", "public class Extra {}");
    forged = stage.guest("-cp", "other:extra", "Driver").withVariable("OTHER", "true");
    forged.copyFrom(fingerprint, kinds.stream().map(kind -> cached(kind) + "(=" + kind).toList());
  }

  @Test
  @Execution(CONCURRENT)
  void probes_coverEveryKindOfClaim() throws Exception {
    Path sources =
        Path.of(
            System.getProperty("fleetwarm.root"), "hotspot/src/main/java/fleetwarm/hotspot/claims");
    List<String> kinds = new ArrayList<>();
    try (Stream<Path> files = Files.list(sources)) {
      for (Path file : files.toList()) {
        if (Files.readString(file).matches("(?s).*final class \\w+ extends \\w*Claim\\b.*")) {
          kinds.add(file.getFileName().toString().replace(".java", ""));
        }
      }
    }
    assertThat(Stream.concat(CLAIMS.stream(), OTHER_CLAIMS.stream()))
        .containsExactlyInAnyOrderElementsOf(kinds);
  }

  @Test
  @Execution(CONCURRENT)
  void sameAsTheSeeder_runsEveryEntry() throws Exception {
    Jvm instance = seeded.instance();
    for (String kind :
        Stream.of(CLAIMS, OTHER_CLAIMS, RELOCATIONS).flatMap(List::stream).toList()) {
      expectWarm(instance, kind);
    }
    seeded.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void claimsKept_keepTheCodeOutAndSayWhy() throws Exception {
    Jvm instance = honest.instance();
    for (String kind : CLAIMS) {
      instance.awaitExplanation(run(kind), OBJECTIONS.get(kind));
      assertThat(instance.runsCachedCode(run(kind))).as(kind).isFalse();
      spring(instance, kind);
    }
    instance.awaitCachedCode(run("Initialized"));
    honest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void assumptionsKept_takeTheCodeOut() throws Exception {
    Jvm instance = honest.instance();
    for (String kind : ASSUMPTIONS) {
      warmAndSpring(instance, kind);
      assertThat(instance.runsCachedCode(cached(kind))).as(kind).isFalse();
    }
    honest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void assumptionsKept_brokenBeforeTheInstall_keepTheCodeOut() throws Exception {
    Jvm instance = honest.instance();
    for (String kind : ASSUMPTIONS) {
      spring(instance, kind);
      Sandbox.await(() -> instance.explain(cached(kind)).contains("would not install it"));
    }
    honest.assertSameAsPlain(instance);
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @FieldSource({"CLAIMS", "ASSUMPTIONS"})
  void dropped_givesAWrongAnswer(String kind) throws Exception {
    Jvm instance = forged.instance();
    warmAndSpring(instance, kind);

    assertThatThrownBy(() -> forged.assertSameAsPlain(instance)).hasMessageContaining("expected");
  }

  @Test
  @Execution(CONCURRENT)
  void vmSetting_keptAndDropped() throws Exception {
    Guest otherLocks = honest.withFlags(OTHER_LOCKING);
    Jvm kept = otherLocks.instance();
    Jvm dropped = forged.withFlags(OTHER_LOCKING).instance();

    kept.awaitExplanation(run("VmSetting"), "the VM's LockingMode is 2");
    spring(kept, "VmSetting");
    otherLocks.assertSameAsPlain(kept);
    dropped.awaitCachedCode(run("VmSetting"));
    assertThatThrownBy(
            () -> {
              spring(dropped, "VmSetting");
              otherLocks.assertSameAsPlain(dropped);
            })
        .isInstanceOf(AssertionError.class);
  }

  /** This processor does have the instructions, so all that shows is that the code gets in. */
  @Test
  @Execution(CONCURRENT)
  void cpuFeature_keptAndDropped() throws Exception {
    assumeTrue(Files.readString(Path.of("/proc/cpuinfo")).contains(" avx2 "));
    Jvm kept = honest.withFlags(NO_AVX2).instance();
    Jvm dropped = forged.withFlags(NO_AVX2).instance();

    kept.awaitExplanation(run("CpuFeature"), "the processor has");
    assertThat(kept.runsCachedCode(run("CpuFeature"))).isFalse();
    dropped.awaitCachedCode(run("CpuFeature"));
  }

  @Test
  @Execution(CONCURRENT)
  void present_dropped_leavesTheCodeUnlinkable() throws Exception {
    Jvm instance = forged.instance();

    instance.awaitExplanation(run("Present"), "it was malformed");
    assertThat(instance.runsCachedCode(run("Present"))).isFalse();
  }

  /** The VM may refuse such code, or crash on it, or run it to a wrong answer. */
  @ParameterizedTest
  @Execution(CONCURRENT)
  @FieldSource("RELOCATIONS")
  void relocationDropped_isNotWarmAndRight(String kind) throws Exception {
    Jvm instance = forged.instance();
    instance.call(run(kind), Jvm.IN_USE);
    Sandbox.await(
        () ->
            instance.runsCachedCode(run(kind))
                || !instance.running().process().isAlive()
                || !instance.running().err().isEmpty()
                || instance.explain(run(kind)).contains("thrown away"));

    assertThatThrownBy(
            () -> {
              instance.callCached(run(kind), 1000);
              forged.assertSameAsPlain(instance);
            })
        .isInstanceOfAny(AssertionError.class, IOException.class);
  }

  private static void expectWarm(Jvm instance, String kind) throws Exception {
    instance.awaitCachedCode(run(kind));
    instance.callCached(run(kind), 1000);
  }

  private static void warmAndSpring(Jvm instance, String kind) throws Exception {
    instance.call(run(kind), Jvm.IN_USE);
    Sandbox.await(() -> instance.runsCachedCode(cached(kind)));
    spring(instance, kind);
  }

  private static void spring(Jvm instance, String kind) throws Exception {
    if (kind.equals("Initialized") || ASSUMPTIONS.contains(kind)) {
      instance.call("Probes$" + kind + ".arm", 1);
    }
    instance.call(run(kind), Jvm.IN_USE);
  }

  private static String run(String kind) {
    return RELOCATIONS.contains(kind)
        ? "Probes$Relocation." + kind.replace("class", "type")
        : "Probes$" + kind + ".run";
  }

  private static String cached(String kind) {
    return kind.equals("NO_FINALIZER") ? "Probes$NO_FINALIZER.<init>" : run(kind);
  }
}
