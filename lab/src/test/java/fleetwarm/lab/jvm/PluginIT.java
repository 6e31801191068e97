package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plugin's cached code obeys its loader, goes with it, and comes again with the next. */
class PluginIT {
  private static final String SERVE = "Harbour.serve";
  private static final String APPLY = "Ferry.apply";
  private static final String NO_CLASS = "java.lang.NoClassDefFoundError ";

  private static Stage stage;
  private static Guest guest;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    guest = stage.compile("harbour", Stage.source("Harbour.java")).withOptions("--code", "ferry");
    String ferry = Stage.source("Ferry.java");
    stage.javac(List.of("-cp", "harbour", "-d", "ferry"), List.of(ferry));
    stage.javac(List.of("-cp", "harbour", "-d", "newer ferry"), List.of(Stage.otherForm(ferry)));
    stage.javac(List.of("-cp", "harbour", "-d", "smuggler"), List.of(ferry));
    Files.copy(
        stage.box.path("harbour/Harbour$Cargo.class"),
        stage.box.path("smuggler/Harbour$Cargo.class"));
    Jvm seeder = seeding(guest).seeder();
    seeder.awaitPublished(Map.of(APPLY, SERVE, SERVE, SERVE));
    assertThat(seeder.end().err()).isEmpty();
  }

  @AfterAll
  static void close() {
    stage.close();
  }

  @Test
  @Execution(CONCURRENT)
  void reloaded_isUnloadedAndWarmAgain() throws Exception {
    Jvm instance = guest.withFlags("-Dopen=true").instance();

    for (int round = 1; round <= 3; round++) {
      awaitInstalls(instance, round);
      instance.call(SERVE, 100);
      instance.call("Harbour.reload", 1);
      awaitUnloading(instance);
      assertThat(instance.call(SERVE, 2)).startsWith("116 ");
    }

    assertThat(instance.end().err()).isEmpty();
  }

  @Test
  @Execution(CONCURRENT)
  void reloadedInASeeder_isUnloaded() throws Exception {
    Jvm seeder = seeding(guest).withFlags("-XX:+UseParallelGC").seeder();
    seeder.awaitPublished(Map.of(APPLY, SERVE));

    seeder.call("Harbour.reload", 1);

    awaitUnloading(seeder);
    assertThat(seeder.end().err()).isEmpty();
  }

  @Test
  @Execution(CONCURRENT)
  void inlinedInItsHost_isUnloadedAllTheSame() throws Exception {
    Guest inlining = guest.withFlags("-Dopen=true", "-XX:+UseSerialGC", "-XX:+UseCondCardMark");
    inlining.withOptions("--public", "Ferry.LOG").seed(SERVE);
    Jvm instance = inlining.instance();
    instance.awaitCachedCode(SERVE);

    instance.call("Harbour.reload", 1);

    awaitUnloading(instance);
    assertThat(instance.call(SERVE, 2)).startsWith("116 ");
    Sandbox.await(() -> !instance.call(SERVE, 2).isEmpty() && instance.installsOf(SERVE) > 1);
    instance.call("Harbour.upgrade", 1);
    assertThat(instance.call(SERVE, 2)).startsWith("216 ");
    awaitUnloading(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void twoAtOnce_keepTheirOwnState() throws Exception {
    Guest open = guest.withFlags("-Dopen=true");
    Jvm instance = open.instance();
    awaitInstalls(instance, 1);
    instance.call("Harbour.keep", 1);
    instance.call("Harbour.reload", 1);
    awaitInstalls(instance, 2);

    instance.call("Harbour.servePrevious", 50);
    instance.call(SERVE, 10);

    open.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void upgraded_takesNoCodeOfTheOldVersion() throws Exception {
    Guest open = guest.withFlags("-Dopen=true");
    Jvm instance = open.instance();
    awaitInstalls(instance, 1);

    instance.call("Harbour.upgrade", 1);

    awaitExplanation(instance, "it has other bytecode");
    assertThat(instance.installsOf(APPLY)).isOne();
    open.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void ownCopyOfAHostsClass_violatesTheLoaderConstraint() throws Exception {
    Guest smuggling = guest.withFlags("-Dplugin=smuggler");
    Jvm instance = waiting(smuggling.instance());

    instance.call("Harbour.open", 1);

    awaitExplanation(instance, "another class of this name");
    assertThat(instance.call(SERVE, 2)).startsWith("java.lang.LinkageError ");
    smuggling.assertSameAsPlain(instance);
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(strings = {"Harbour.refusePilot", "Harbour.refuseJdkClass"})
  void classThatTheLoaderRefuses_staysRefused(String refusal) throws Exception {
    Jvm instance = waiting(guest.instance());
    instance.call(refusal, 1);
    instance.call("Harbour.open", 1);

    assertThat(instance.call(SERVE, 2)).startsWith(NO_CLASS);
    instance.call("Harbour.relent", 1);

    instance.awaitCachedCode(SERVE);
    assertThat(instance.installsOf(APPLY)).isZero();
    assertThat(instance.call(SERVE, 2)).startsWith(NO_CLASS);
    guest.assertSameAsPlain(instance);
  }

  /** The plugin's method gets an entry of its own, and is in no other. */
  private static Guest seeding(Guest guest) {
    return guest
        .withOptions("--public", "Ferry.LOG")
        .withFlags(
            "-Dopen=true",
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=dontinline,Ferry::apply");
  }

  private static Jvm waiting(Jvm instance) throws Exception {
    instance.call("Harbour.useOwn", 1);
    awaitExplanation(instance, "is not there yet");
    return instance;
  }

  private static void awaitExplanation(Jvm instance, String words) throws Exception {
    instance.call(SERVE, Jvm.IN_USE);
    instance.awaitWords(APPLY, words);
  }

  private static void awaitInstalls(Jvm instance, int count) throws Exception {
    instance.call(SERVE, Jvm.IN_USE);
    try {
      Sandbox.await(() -> instance.installsOf(APPLY) >= count);
    } catch (AssertionError e) {
      throw new AssertionError(instance.explain(APPLY) + instance.running().err(), e);
    }
  }

  private static void awaitUnloading(Jvm jvm) throws Exception {
    Sandbox.await(() -> jvm.call("Harbour.stillLoaded", 1).startsWith("0 "));
  }
}
