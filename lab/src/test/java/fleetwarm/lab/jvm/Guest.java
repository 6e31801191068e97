package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox;
import fleetwarm.lab.instance.Sandbox.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A way to start a program: as plain java, as a seeder or as an instance.
 *
 * @param options those of {@code fleetwarm java}, which may name another cache than the stage's
 * @param arguments those of {@code java}
 */
record Guest(
    Stage stage, List<String> options, List<String> arguments, Map<String, String> environment) {
  /** Enough calls for a seeder to ask C2 for a method that C1 has compiled. */
  static final int HOT = 5_000;

  Guest withOptions(String... more) {
    return new Guest(stage, join(options, List.of(more)), arguments, environment);
  }

  Guest withFlags(String... flags) {
    return new Guest(stage, options, join(List.of(flags), arguments), environment);
  }

  /** Keeps the compilers from inlining methods, which are named as for {@code CompileCommand}. */
  Guest keepingApart(String pattern) {
    return withFlags("-XX:CompileCommand=quiet", "-XX:CompileCommand=dontinline," + pattern);
  }

  Guest withVariable(String name, String value) {
    Map<String, String> changed = new HashMap<>(environment);
    changed.put(name, value);
    return new Guest(stage, options, arguments, changed);
  }

  Jvm plain() throws IOException {
    return start(newFolder(), List.of(environment.get("JAVA_HOME") + "/bin/java"));
  }

  Jvm instance() throws IOException {
    return instanceBy(Sandbox.LAUNCHER);
  }

  Jvm instanceBy(String... launcher) throws IOException {
    Path folder = newFolder();
    List<String> command = new ArrayList<>(List.of(launcher));
    command.add("java");
    command.addAll(List.of("--cache", stage.cache, "--stats", "" + folder.resolve(Jvm.STATS)));
    command.addAll(options);
    command.add("--");
    return start(folder, command);
  }

  /** It publishes what C2 compiles, and saves it by the time that it ends. */
  Jvm seeder() throws IOException {
    return withOptions("--seed").instance();
  }

  /** Makes the methods hot in a seeder, and returns once it has saved their code and ended. */
  Jvm seed(String... methods) throws Exception {
    Jvm seeder = seeder();
    seeder.awaitPublished(methods);
    Result result = seeder.end();
    assertThat(result.status()).as(result.err()).isZero();
    assertThat(seeder.stat("published_saved")).as(result.err()).isPositive();
    return seeder;
  }

  String fingerprint() throws Exception {
    Jvm instance = instance();
    instance.end();
    return instance.fingerprint();
  }

  /**
   * Files entries of another build under this one's fingerprint, so that only their claims are left
   * to keep them out. Each order is the start of a routine's name, and after "=" any kind of claim,
   * dependency or patch to leave out.
   */
  void copyFrom(String otherFingerprint, List<String> orders) throws Exception {
    stage.forge("Forger", join(List.of(stage.cache, otherFingerprint, fingerprint()), orders));
  }

  /** Expects an instance to run cached code for each method, and to answer as plain java does. */
  void assertWarmAndRight(String... methods) throws Exception {
    Jvm instance = instance();
    for (String method : methods) {
      instance.awaitCachedCode(method);
      instance.callCached(method, 1000);
    }
    assertSameAsPlain(instance);
  }

  /** Ends a JVM, and expects plain java to give the same output and status for the same input. */
  void assertSameAsPlain(Jvm other) throws Exception {
    Result actual = other.end();
    Jvm plain = plain();
    plain.running().send(other.input());
    Result expected = plain.end();
    assertThat(actual.out()).as(actual.err()).isEqualTo(expected.out());
    assertThat(actual.status()).as(actual.err()).isEqualTo(expected.status());
  }

  private Jvm start(Path folder, List<String> launcher) throws IOException {
    List<String> command = join(join(launcher, Jvm.flags(folder)), arguments);
    return new Jvm(stage.box.start(environment, command), folder);
  }

  private Path newFolder() throws IOException {
    return Files.createTempDirectory(stage.box.path(""), "jvm.");
  }

  private static List<String> join(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
