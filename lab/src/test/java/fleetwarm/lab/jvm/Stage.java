package fleetwarm.lab.jvm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import fleetwarm.lab.instance.Sandbox;
import fleetwarm.lab.instance.Sandbox.Result;
import fleetwarm.lab.stock.Jdk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A cache of one node and a JDK 25, for tests of {@code fleetwarm java}. Making one skips the test
 * if there is no such JDK. A seeder is costly, so a test class shares a stage and seeds once.
 */
final class Stage implements AutoCloseable {
  private static final Pattern TYPE =
      Pattern.compile("(?m)^(?:public )?(?:final )?(?:class|interface|record|enum) (\\w+)");
  private static final Pattern METHOD = Pattern.compile("public static \\w+ (\\w+)\\(int i\\)");

  final Path jdk = findJdk();
  final Sandbox box = new Sandbox();
  final String cache;

  Stage() throws Exception {
    cache = box.cache(Sandbox.freePort());
  }

  /** Compiles the sources and the {@code Driver} into a folder, and returns how to run that. */
  Guest compile(String folder, String... sources) throws Exception {
    List<String> all = new ArrayList<>(List.of(sources));
    all.add(source("Driver.java"));
    javac(List.of("-d", folder), all);
    return guest("-cp", folder, "Driver");
  }

  /** Each source is saved under the name of its first type, in a folder of its own. */
  void javac(List<String> options, List<String> sources) throws Exception {
    Path folder = Files.createTempDirectory(box.path(""), "sources");
    List<String> command = new ArrayList<>(List.of(tool("javac"), "-J-XX:TieredStopAtLevel=1"));
    command.addAll(options);
    for (String source : sources) {
      Matcher type = TYPE.matcher(source);
      String name = type.find() ? type.group(1) : "module-info";
      command.add(Files.writeString(folder.resolve(name + ".java"), source).toString());
    }
    Result result = box.start(Map.of(), command).endInput();
    assertThat(result.status()).as(result.err()).isZero();
  }

  /** Any arguments of {@code java}. Paths are relative to the sandbox. */
  Guest guest(String... arguments) {
    return new Guest(this, List.of(), List.of(arguments), Map.of("JAVA_HOME", jdk.toString()));
  }

  /** Runs a script with this JDK and cache. The launcher is $FLEETWARM. */
  Result shell(String script) throws Exception {
    Map<String, String> environment =
        Map.of(
            "JAVA_HOME",
            jdk.toString(),
            "PATH",
            jdk.resolve("bin") + ":" + System.getenv("PATH"),
            "FLEETWARM",
            Sandbox.LAUNCHER,
            "FLEETWARM_CACHE",
            cache);
    return box.start(environment, List.of("sh", "-c", script)).endInput();
  }

  /** Runs a main class of the hotspot module's package {@code forge}, and returns its output. */
  String forge(String main, List<String> arguments) throws Exception {
    String classPath =
        Path.of(System.getProperty("fleetwarm.root"), "hotspot/target/unmarked.jar")
            + ":"
            + Path.of(System.getProperty("fleetwarm.root"), "hotspot/target/test-classes");
    List<String> command =
        new ArrayList<>(
            List.of(
                tool("java"),
                "-XX:TieredStopAtLevel=1",
                "--add-exports=java.base/jdk.internal.loader=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                classPath,
                "fleetwarm.hotspot.forge." + main));
    command.addAll(arguments);
    Result result = box.start(Map.of(), command).endInput();
    assertThat(result.status()).as(result.err()).isZero();
    return result.out();
  }

  /** The kinds of "facts" (claims and dependencies) or of "patches" that a build's entries have. */
  List<String> kindsIn(String fingerprint, String what) throws Exception {
    return forge("Census", List.of(cache, fingerprint, what)).lines().toList();
  }

  String tool(String name) {
    return jdk.resolve("bin").resolve(name).toString();
  }

  /** A file of src/test/resources/jvm. */
  static String source(String name) throws IOException {
    try (InputStream in = Stage.class.getResourceAsStream("/jvm/" + name)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  /** The public methods that the {@code Driver} can call in such a file's main class. */
  static String[] methodsIn(String name) throws IOException {
    String holder = name.substring(0, name.indexOf('.') + 1);
    return METHOD
        .matcher(source(name))
        .results()
        .map(found -> holder + found.group(1))
        .toArray(String[]::new);
  }

  /** Wherever a comment with "or" gives a word, puts that in place of the next. */
  static String otherForm(String source) {
    return source.replaceAll("/\\*or (\\w+)\\*/\\s*\\w+", "$1");
  }

  private static Path findJdk() throws IOException {
    String named = System.getenv("JAVA25_HOME");
    Path home = named != null ? Path.of(named) : Jdk.find().map(Jdk::home).orElse(null);
    assumeTrue(
        home != null
            && Files.exists(Path.of(Sandbox.LAUNCHER).resolveSibling("lib/hotspot/hotspot.jar")),
        "Skipped: 'fleetwarm java' needs a JDK 25. Name one in JAVA25_HOME, and build again.");
    return home;
  }

  @Override
  public void close() {
    box.close();
  }
}
