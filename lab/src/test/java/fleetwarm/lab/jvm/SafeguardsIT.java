package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/**
 * Each kind of claim and dependency is needed. An instance that differs from the seeder in just
 * that respect is right with the seeder's entry, and wrong with a copy that lacks it.
 */
class SafeguardsIT {
  /** A class of {@code Probes}, what guards it, and what explain says when that does not hold. */
  private record Probe(String name, String kind, String objection) {
    String run() {
      return "Probes$" + name + ".run";
    }

    /** HotSpot takes a second implementor for the end of a bet on the selected method too. */
    String orderToDrop() {
      return compiled() + "(=" + kind + (equals(IMPLEMENTOR) ? "=unique_concrete_method_4" : "");
    }

    String compiled() {
      return name.equals("NoFinalizer") ? "Probes$NoFinalizer.<init>" : run();
    }
  }

  private static final String REFUSED = "would not install it";
  private static final Probe INITIALIZED =
      new Probe("Initialized", "Initialized", "Late is initialized");
  private static final Probe EXPORTED =
      new Probe("Exported", "Exported", "ArraysSupport is exported to");
  private static final Probe LINKED = new Probe("Linked", "Linked", "it is not linked yet");
  private static final Probe NESTMATES =
      new Probe("Nestmates", "Nestmates", "has not looked for their host");
  private static final Probe TEXT = new Probe("Text", "SameText", "it has another text");
  private static final Probe BOXES = new Probe("BoxCache", "", "");
  private static final Probe PRESENT = new Probe("Present", "Present", "");
  private static final Probe STACKS =
      new Probe("DoubledStacks", "DoubledStacks", "neither on its command line");
  private static final Probe MAPPING =
      new Probe("NoMappedFile", "NoMappedFile", "has called FileChannel.map");
  private static final Probe IMPLEMENTOR =
      new Probe("SoleImplementor", "unique_implementor", REFUSED);

  private static final List<Probe> CLAIMS =
      List.of(
          new Probe("ClassShape", "ClassShape", "Box has the shape"),
          new Probe("SameBytecode", "SameBytecode", "it has other bytecode"),
          new Probe("Visible", "Visible", "that loader has another class of this name"),
          EXPORTED,
          new Probe("ExactClass", "ExactClass", "it is a Probes$ExactClass$Multiply"),
          new Probe("StaticFinal", "ConstantValue", "FACTOR is 3"),
          new Probe("Bound", "ConstantValue", "FACTOR.argI0 is 3"),
          new Probe("IsNull", "IsNull", "it is not null"),
          new Probe("ArrayLength", "ArrayLength", "TABLE has the length 4"),
          new Probe("Identity", "Identity", "they differ"),
          new Probe("Mirror", "Identity", "TYPE is java.lang.String"),
          new Probe("Target", "Identity", "Steps.plus"),
          new Probe("Distinct", "distinct", REFUSED),
          INITIALIZED);

  private static final List<Probe> DEPENDENCIES =
      List.of(
          new Probe("SoleTarget", "unique_concrete_method_4", REFUSED),
          new Probe("NoSubtype", "leaf_type", REFUSED),
          new Probe("SoleSubtype", "abstract_with_unique_concrete_subtype", REFUSED),
          new Probe("NoFinalizer", "no_finalizable_subclasses", REFUSED),
          new Probe("CallSite", "call_site_target_value", "Steps.plus"));

  /** Without one of these the answer stays right, but the code gets in or stays in. */
  private static final List<Probe> HARMLESS_HERE =
      List.of(LINKED, NESTMATES, TEXT, PRESENT, STACKS, MAPPING, IMPLEMENTOR);

  /** The code loads what these objects hold, and so needs no claim on it. */
  private static final List<Probe> LOADED =
      Stream.of("RecordField", "Captured", "Boxed", "StableElement", "Joined")
          .map(name -> new Probe(name, "", ""))
          .toList();

  private static final List<Probe> ALL = join(CLAIMS, join(DEPENDENCIES, HARMLESS_HERE));
  private static final String EXPORT = "--add-exports=java.base/jdk.internal.util=ALL-UNNAMED";
  private static final String USUAL_STACKS = "-XX:ThreadStackSize=1024";

  @AutoClose private static Stage stage;
  private static String fingerprint;
  private static Guest seeded;
  private static Guest honest;
  private static Guest forged;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    String source = Stage.source("Probes.java");
    String driver = Stage.source("Driver.java");
    stage.javac(List.of(EXPORT, "-d", "seeded"), List.of(source, driver));
    stage.javac(List.of(EXPORT, "-d", "other"), List.of(Stage.otherForm(source), driver));
    stage.box.compile("extra", "public class Extra {}");
    seeded = stage.guest(EXPORT, "-cp", "seeded", "Driver").keepingApart("*$NoFinalizer::<init>");
    Map<String, String> callers = new LinkedHashMap<>();
    join(ALL, join(LOADED, List.of(BOXES)))
        .forEach(probe -> callers.put(probe.compiled(), probe.run()));
    Jvm seeder = seeded.withOptions("--public", "Probes*").seeder();
    seeder.awaitPublished(callers);
    assertThat(seeder.end().status()).isZero();
    fingerprint = seeder.fingerprint();

    honest = other("other");
    honest.copyFrom(fingerprint, List.of("Probes$"));
    forged = other("other:extra");
    forged.copyFrom(fingerprint, ALL.stream().map(Probe::orderToDrop).toList());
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

    kinds.remove("CpuFeatures"); // Only earlier releases made it.
    assertThat(kinds).isNotEmpty().isSubsetOf(ALL.stream().map(Probe::kind).toList());
  }

  /** HotSpot finds the code of a redefined method by its table of methods, with or without that. */
  @Test
  @Execution(CONCURRENT)
  void probes_coverEveryKindOfDependencyInThePack() throws Exception {
    assertThat(stage.kindsIn(fingerprint, "facts"))
        .filteredOn(kind -> !kind.equals("evol_method"))
        .containsExactlyInAnyOrderElementsOf(ALL.stream().map(Probe::kind).distinct().toList());
  }

  @Test
  @Execution(CONCURRENT)
  void sameAsTheSeeder_runsEveryEntry() throws Exception {
    Jvm instance = seeded.instance();
    for (Probe probe : join(ALL, join(LOADED, List.of(BOXES)))) {
      warm(instance, probe);
      instance.call(probe.run(), 1000);
      assertThat(instance.runsCachedCode(probe.compiled())).as(probe.name).isTrue();
    }
    seeded.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void claimsKept_keepTheCodeOutAndSayWhy() throws Exception {
    Jvm instance = honest.instance();
    for (Probe probe : join(CLAIMS, List.of(LINKED, NESTMATES, TEXT))) {
      instance.awaitExplanation(probe.run(), probe.objection);
      assertThat(instance.runsCachedCode(probe.run())).as(probe.name).isFalse();
      spring(instance, probe);
    }
    instance.awaitCachedCode(INITIALIZED.run());
    honest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void dependenciesKept_takeTheCodeOut() throws Exception {
    Jvm instance = honest.instance();
    for (Probe probe : join(DEPENDENCIES, List.of(IMPLEMENTOR))) {
      warm(instance, probe);
      spring(instance, probe);
      assertThat(instance.runsCachedCode(probe.compiled())).as(probe.name).isFalse();
    }
    honest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void dependenciesKept_brokenBeforeTheInstall_keepTheCodeOut() throws Exception {
    Jvm instance = honest.instance();
    for (Probe probe : join(DEPENDENCIES, List.of(IMPLEMENTOR))) {
      spring(instance, probe);
      instance.call(probe.run(), Jvm.SETTLED);
      instance.awaitWords(probe.compiled(), probe.objection);
      assertThat(instance.runsCachedCode(probe.compiled())).as(probe.name).isFalse();
    }
    honest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void dropped_givesAWrongAnswer() throws Exception {
    Jvm instance = forged.instance();
    Jvm plain = forged.plain();
    for (Probe probe : join(CLAIMS, DEPENDENCIES)) {
      warm(instance, probe);
      plain.call(probe.run(), Jvm.SETTLED);

      assertThat(spring(instance, probe)).as(probe.name).isNotEqualTo(spring(plain, probe));
    }
  }

  @Test
  @Execution(CONCURRENT)
  void dropped_whereNoAnswerShowsIt_changesWhichCodeRuns() throws Exception {
    Jvm instance = forged.instance();

    instance.awaitCachedCode(LINKED.run());
    instance.awaitCachedCode(NESTMATES.run());
    instance.awaitCachedCode(TEXT.run());
    instance.awaitExplanation(PRESENT.run(), "an entry fits, but");
    warm(instance, IMPLEMENTOR);
    spring(instance, IMPLEMENTOR);

    assertThat(instance.runsCachedCode(PRESENT.run())).isFalse();
    assertThat(instance.runsCachedCode(IMPLEMENTOR.run())).isTrue();
  }

  /** The code loads the size, and leaves a branch that the seeder never took to the interpreter. */
  @Test
  @Execution(CONCURRENT)
  void boxCache_ofAnotherSize_runsTheCodeAndAnswersAsPlainJava() throws Exception {
    Jvm instance = honest.instance();

    warm(instance, BOXES);
    spring(instance, BOXES);

    honest.assertSameAsPlain(instance);
  }

  /** The cases of faults/stack show the overflow. Here all that shows is that the code gets in. */
  @Test
  @Execution(CONCURRENT)
  void doubledStacks_keptAndDropped() throws Exception {
    Jvm kept = honest.withFlags(USUAL_STACKS).instance();
    Jvm dropped = forged.withFlags(USUAL_STACKS).instance();

    kept.awaitExplanation(STACKS.run(), STACKS.objection);
    assertThat(kept.runsCachedCode(STACKS.run())).isFalse();
    dropped.awaitCachedCode(STACKS.run());
  }

  /** The cases on mapped files in faults/claims show the wrong answer. */
  @Test
  @Execution(CONCURRENT)
  void noMappedFile_keptAndDropped() throws Exception {
    Jvm kept = honest.instance();
    Jvm dropped = forged.instance();
    spring(kept, MAPPING);
    spring(dropped, MAPPING);

    kept.awaitExplanation(MAPPING.run(), MAPPING.objection);
    assertThat(kept.runsCachedCode(MAPPING.run())).isFalse();
    dropped.awaitCachedCode(MAPPING.run());
  }

  @Test
  @Execution(CONCURRENT)
  void publicObjects_withOtherContents_runTheCodeAndAnswerAsPlainJava() throws Exception {
    Jvm instance = honest.instance();
    for (Probe probe : LOADED) {
      warm(instance, probe);
      spring(instance, probe);
    }
    honest.assertSameAsPlain(instance);
  }

  private static Guest other(String classPath) {
    return stage
        .guest("-Djava.lang.Integer.IntegerCache.high=2000", "-cp", classPath, "Driver")
        .withVariable("OTHER", "true");
  }

  private static void warm(Jvm instance, Probe probe) throws Exception {
    instance.call(probe.run(), Jvm.SETTLED);
    instance.awaitInstall(probe.compiled());
  }

  private static String spring(Jvm jvm, Probe probe) throws Exception {
    if (List.of(INITIALIZED, EXPORTED, MAPPING, IMPLEMENTOR).contains(probe)
        || DEPENDENCIES.contains(probe)) {
      jvm.call("Probes$" + probe.name + ".arm", 1);
    }
    return jvm.call(probe.run(), Jvm.IN_USE);
  }

  private static List<Probe> join(List<Probe> first, List<Probe> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
