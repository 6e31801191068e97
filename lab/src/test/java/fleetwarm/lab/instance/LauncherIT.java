package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import fleetwarm.lab.instance.Sandbox.Result;
import fleetwarm.lab.instance.Sandbox.Running;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The class-data archive and the JVM's options, on a copy of the installation. */
class LauncherIT {
  /** Keeps 2 MB alive, and each object long enough to leave the young generation. */
  private static final String CHURN =
      """
      public class Churn {
        static byte[][] ring = new byte[2048][];
        static int next;
        public static String handle(String request) {
          for (int i = 0; i < 1000; i++) ring[next++ & 2047] = new byte[1000];
          return request;
        }
      }
      """;

  private static final String REPLAY = "replay -cp classes Churn";
  private static final String OPTIONS = "FLEETWARM_JAVA_OPTS";
  private static final Result ANSWERED = new Result(0, "a\n", "");

  @AutoClose private static Sandbox box;

  @BeforeAll
  static void install() throws Exception {
    box = new Sandbox();
    box.compile("classes", CHURN);
    String script = "mkdir home && cd \"${0%/*}\" && cp -R fleetwarm conf lib \"$OLDPWD/home\"";
    var copy = List.of("sh", "-c", script, Sandbox.LAUNCHER);
    assertThat(box.start(Map.of(), copy).endInput()).isEqualTo(new Result(0, "", ""));
    prepare(Map.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void archive_damaged_isLeftAloneUntilPrepareMendsIt(boolean cutShort) throws Exception {
    Path archive = prepare(Map.of());
    byte[] bytes = Files.readAllBytes(archive);
    Arrays.fill(bytes, bytes.length / 4, bytes.length / 2, (byte) 0x55);
    Files.delete(archive);
    Files.write(archive, cutShort ? Arrays.copyOf(bytes, bytes.length / 4) : bytes);
    Files.createDirectory(Path.of(archive + ".tried")); // So that only prepare can mend it.

    assertThat(replay(Map.of())).isEqualTo(ANSWERED);
    assertThat(prepare(Map.of())).isEqualTo(archive);
    expectStartFromArchive(Map.of());
  }

  @Test
  void prepare_jdkChangedBehindShim_replacesTheArchive() throws Exception {
    List<Path> jdks = DistributionIT.jdks();
    assumeTrue(jdks.size() > 1, "needs a second JDK");
    Path shim = Files.createDirectories(box.path("shim/bin")).resolve("java");
    Files.writeString(shim, "#!/bin/sh\nexec \"$REAL_JDK/bin/java\" \"$@\"\n");
    Files.setPosixFilePermissions(shim, PosixFilePermissions.fromString("rwxr-xr-x"));
    String shimHome = box.path("shim").toString();
    Path before = prepare(Map.of("JAVA_HOME", shimHome, "REAL_JDK", jdks.get(0).toString()));
    var upgraded = Map.of("JAVA_HOME", shimHome, "REAL_JDK", jdks.get(1).toString());

    prepare(upgraded);
    expectStartFromArchive(upgraded);
    assertThat(before).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "FLEETWARM_JAVA_OPTS, -XX:MaxHeapSize=128m, MaxHeapSize=134217728",
    "FLEETWARM_JAVA_OPTS, -XX:+UseG1GC, +UseG1GC",
    "FLEETWARM_JAVA_OPTS, -XX:+UseParallelGC -Xms64m -Xmx64m, +UseParallelGC",
    "JAVA_TOOL_OPTIONS, -XX:+UseG1GC -Xmx128m, MaxHeapSize=134217728"
  })
  void javaOptions_heapOrCollector_takeEffect(String variable, String options, String flag)
      throws Exception {
    Result result = replay(Map.of(variable, options + " -XX:+PrintCommandLineFlags"));
    assertThat(result.out() + result.err()).contains(flag).doesNotContain("warning");
    assertThat(result.out()).endsWith("a\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"replay --help", "status --help"})
  void javaOptions_typo_isAnErrorOnEveryJdk(String words) throws Exception {
    for (Path jdk : DistributionIT.jdks()) {
      var environment = Map.of("JAVA_HOME", jdk.toString(), OPTIONS, "-XX:+UseG1CG");
      Result result = start(environment, words).endInput();
      assertThat(result.status()).isEqualTo(1);
      assertThat(result.err()).contains("Unrecognized VM option 'UseG1CG'");
    }
  }

  @Test
  void heap_smallGuestIn128Megabytes_fits() throws Exception {
    Running instance = start(Map.of(OPTIONS, "-XX:MaxRAM=128m"), REPLAY);
    instance.send("a\n".repeat(3000) + "done\n").awaitOut("done\n");
    String status = Files.readString(Path.of("/proc/" + instance.process().pid() + "/status"));
    assertThat(number("VmHWM:", status)).isLessThan(128 << 10);
    assertThat(instance.endInput().status()).isZero();
  }

  /** The limit is only pretended, in a mount namespace of the instance's own. */
  @Test
  void heap_smallGuestInSmallControlGroup_startsSmall() throws Exception {
    String script =
        """
        mount -t tmpfs none /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory &&
          echo 134217728 >/sys/fs/cgroup/memory.max &&
          echo 134217728 >/sys/fs/cgroup/memory/memory.limit_in_bytes && exec "$0" "$@"
        """;
    List<String> command = new ArrayList<>(List.of("sh", "-c", "exec unshare -rm \"$@\"", "sh"));
    command.addAll(List.of("sh", "-c", script, "env"));
    assumeTrue(box.start(Map.of(), command).endInput().status() == 0, "needs namespaces");
    command.add("home/fleetwarm");
    command.addAll(List.of(REPLAY.split(" ")));

    Running instance = box.start(Map.of(OPTIONS, "-XX:+PrintFlagsFinal"), command);
    Result result = instance.endInput();
    assertThat(number("InitialHeapSize +=", result.out() + result.err())).isLessThan(64 << 20);
  }

  private static long number(String label, String text) {
    var found = Pattern.compile(label + "\\s+(\\d+)").matcher(text);
    assertThat(found.find()).as(text).isTrue();
    return Long.parseLong(found.group(1));
  }

  private static void expectStartFromArchive(Map<String, String> environment) throws Exception {
    var logging = new HashMap<>(environment);
    logging.put(OPTIONS, "-Xlog:class+load:stderr");
    assertThat(replay(logging).err()).contains("runtime.Guest source: shared objects file");
  }

  private static Path prepare(Map<String, String> environment) throws Exception {
    Running running = start(environment, "prepare");
    running.process().waitFor(); // A training run can take long on a loaded machine.
    Result result = running.endInput();
    assertThat(result.status()).as(result.err()).isZero();
    return Path.of(result.out().strip());
  }

  private static Result replay(Map<String, String> environment) throws Exception {
    return start(environment, REPLAY).send("a\n").endInput();
  }

  private static Running start(Map<String, String> environment, String words) throws Exception {
    List<String> command = new ArrayList<>(List.of(box.path("home/fleetwarm").toString()));
    command.addAll(List.of(words.split(" ")));
    return box.start(environment, command);
  }
}
