package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox.Result;
import fleetwarm.lab.instance.Sandbox.Running;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The archive, unpacked read-only under a path with spaces, and used by somebody who is not root.
 */
class DistributionIT {
  private static final String HOME = "the install folder";

  private static Sandbox box;

  @BeforeAll
  static void unpack() throws Exception {
    box = new Sandbox();
    box.compile("classes", Sandbox.PRICES);
    shell("mkdir \"$1\" user && tar -xzf \"$0\" -C \"$1\" --strip-components=1");
    shell("chmod -R a+rX . && chmod -R a-w \"$1\" && chmod a+w user");
  }

  @AfterAll
  static void remove() throws Exception {
    shell("chmod -R u+w \"$1\"");
    box.close();
  }

  /** This JDK, and one of each other release from 17 on that is installed beside it. */
  static List<Path> jdks() throws IOException {
    Path own = Path.of(System.getProperty("java.home"));
    Map<Integer, Path> byRelease = new TreeMap<>(Map.of(Runtime.version().feature(), own));
    for (File sibling : own.getParent().toFile().listFiles()) {
      Path release = sibling.toPath().resolve("release");
      String text = Files.isRegularFile(release) ? Files.readString(release) : "";
      var version = Pattern.compile("JAVA_VERSION=\"(\\d+)").matcher(text);
      if (version.find() && Integer.parseInt(version.group(1)) >= 17) {
        byRelease.putIfAbsent(Integer.parseInt(version.group(1)), sibling.toPath());
      }
    }
    return List.copyOf(byRelease.values());
  }

  @ParameterizedTest
  @MethodSource("jdks")
  void distribution_onJdk_makesItsArchiveAndSharesCode(Path jdk) throws Exception {
    long archivesBefore = archives();
    assertThat(start(jdk, "", "replay -cp classes Prices").send("late\n").endInput())
        .isEqualTo(new Result(0, "version one\n", ""));
    Sandbox.await(() -> archives() == archivesBefore + 1);

    int port = Sandbox.freePort();
    Running cluster = start(jdk, "", "cluster --nodes 1 --data user/" + port + " --port " + port);
    cluster.awaitOut("ready");
    // With -Xshare:on the JVM refuses to start on an archive that does not fit.
    String replay =
        "replay --seed -cp classes --stats user/stats --cache 127.0.0.1:" + port + " Prices";
    assertThat(start(jdk, "-Xshare:on", replay).send(Sandbox.requests()).endInput())
        .isEqualTo(new Result(0, Sandbox.prices(3), ""));
    assertThat(box.stat("user/stats", "published_saved")).isPositive();
    assertThat(cluster.terminate().err()).doesNotContain("WARNING");
  }

  @Test
  void distribution_versionAndDeploymentFiles_nameOneRelease() throws Exception {
    String release = System.getProperty("fleetwarm.release");
    assertThat(start(Path.of(System.getProperty("java.home")), "", "--version").endInput())
        .isEqualTo(new Result(0, "fleetwarm " + release + "\n", ""));

    var named = Pattern.compile("(?m)(?:fleetwarm:|^version: |^appVersion: )(\\d+\\.[\\w.-]+)");
    List<String> releases = new ArrayList<>();
    try (var files = Files.walk(box.path(HOME).resolve("deploy"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        named.matcher(Files.readString(file)).results().forEach(r -> releases.add(r.group(1)));
      }
    }
    assertThat(releases).containsOnly(release);
  }

  private static long archives() {
    return archivesUnder(box.path("user").toFile());
  }

  private static long archivesUnder(File file) {
    long count = file.getName().endsWith(".jsa") ? 1 : 0;
    File[] children = file.listFiles();
    for (int i = 0; children != null && i < children.length; i++) {
      count += archivesUnder(children[i]);
    }
    return count;
  }

  private static Running start(Path jdk, String jvmOptions, String words) throws IOException {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"));
    }
    command.add(box.path(HOME).resolve("fleetwarm").toString());
    command.addAll(List.of(words.split(" ")));
    String user = box.path("user").toString();
    return box.start(
        Map.of(
            "JAVA_HOME", jdk.toString(),
            "XDG_CACHE_HOME", user,
            "XDG_CONFIG_HOME", user,
            "FLEETWARM_JAVA_OPTS", jvmOptions),
        command);
  }

  private static void shell(String script) throws Exception {
    String archive = System.getProperty("fleetwarm.distribution");
    assertThat(box.start(Map.of(), List.of("sh", "-c", script, archive, HOME)).endInput())
        .isEqualTo(new Result(0, "", ""));
  }
}
