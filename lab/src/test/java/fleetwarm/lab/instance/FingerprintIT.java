package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.app.classpath.EngineDigest;
import fleetwarm.lab.instance.Sandbox.Result;
import fleetwarm.lab.instance.Sandbox.Running;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassReader;

/** Which instances share code: those with the same class bytes and the same engine, only. */
class FingerprintIT {
  private static final Path INSTANCE_JAR =
      Path.of(Sandbox.LAUNCHER).resolveSibling("lib/instance.jar");

  @AutoClose private static Sandbox box;
  private static String cache;
  private static String seeded;

  @BeforeAll
  static void seed() throws Exception {
    box = new Sandbox();
    box.compile("one", Sandbox.PRICES);
    box.compile("two", Sandbox.PRICES.replace("version one", "version onf"));
    box.jar("one", "one.jar", 6);
    cache = box.cache(Sandbox.freePort());
    box.seed("one.jar", cache);
    seeded = box.stats("seeder").get("fingerprint").getAsString();
  }

  @ParameterizedTest
  @ValueSource(strings = {"moved/rebuilt.jar", "one", "one:two"})
  void instance_sameClassesPackedOtherwise_takesCachedCode(String classPath) throws Exception {
    Files.createDirectories(box.path("moved"));
    box.jar("one", "moved/rebuilt.jar", 1);

    Running serve = serve(classPath);
    String address = serve.address();
    box.awaitCachedCode(address);
    serve.terminate();
    assertThat(fingerprint()).isEqualTo(seeded);
  }

  @Test
  void instance_oneByteChangedInClassNeverLoaded_receivesNothing() throws Exception {
    Running serve = serve("two");
    String address = serve.address();
    Sandbox.await(() -> box.metric(address, "cache_reachable") == 1);
    serve.terminate();
    assertThat(box.stat("stats", "entries_received")).isZero();
    assertThat(fingerprint()).isNotEqualTo(seeded);
  }

  @Test
  void instance_jarOverwrittenWhileRunning_keepsItsOwnBuild() throws Exception {
    box.jar("one", "live.jar", 6);
    Running replay = box.start("replay -cp live.jar --stats stats Prices");
    replay.send("0\n").awaitOut("price");
    box.jar("two", "live.jar", 6);

    assertThat(replay.send("late\n").endInput().out()).endsWith("\nversion one\n");
    assertThat(fingerprint()).isEqualTo(seeded);
  }

  @Test
  void instance_preparedAndThenOverwritten_sharesCodeAndKeepsItsOwnBuild() throws Exception {
    box.jar("one", "prepared.jar", 6);
    Path table = Path.of(box.run("prepare -cp ./prepared.jar").out().lines().toList().get(1));
    try {
      Running serve = serve("prepared.jar");
      String address = serve.address();
      box.awaitCachedCode(address);
      box.jar("two", "prepared.jar", 6);
      assertThat(box.curl(address + "/handle", "-d", "late")).isEqualTo("version one");
      assertThat(serve.terminate().err()).doesNotContain("prepare");
      assertThat(fingerprint()).isEqualTo(seeded);

      Result next = box.start("replay -cp prepared.jar Prices").send("late\n").endInput();
      assertThat(next.out()).isEqualTo("version onf\n");
      assertThat(next.err()).contains(table + ": the class path or fleetwarm has changed");
    } finally {
      Files.delete(table);
    }
  }

  /** Changes a class of the engine, and has the digest made again as the build would. */
  @ParameterizedTest
  @ValueSource(strings = {"", "fleetwarm/runtime", "fleetwarm/optimizer", "fleetwarm/protocol"})
  void instance_engineChanged_hasAnotherFingerprint(String changed) throws Exception {
    Path jar = Files.copy(INSTANCE_JAR, box.path("engine" + changed.replace('/', '-') + ".jar"));
    Path resources = box.path("resources");
    Files.createDirectories(resources.resolve("fleetwarm/app/classpath"));
    if (!changed.isEmpty()) {
      try (FileSystem zip = FileSystems.newFileSystem(jar)) {
        Files.write(zip.getPath(changed, "package-info.class"), new byte[] {1});
      }
    }
    // The build also digests ASM's module-info, which instance.jar leaves out.
    var asm = ClassReader.class.getProtectionDomain().getCodeSource().getLocation();
    EngineDigest.main(new String[] {jar + ":" + Path.of(asm.toURI()), resources.toString()});

    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String words = "fleetwarm.app.Main replay -cp one.jar --stats stats Prices";
    var command = List.of("sh", "-c", "\"$0\" -cp \"$1\" " + words, java, resources + ":" + jar);
    assertThat(box.start(Map.of(), command).endInput()).isEqualTo(new Result(0, "", ""));
    assertThat(fingerprint().equals(seeded)).isEqualTo(changed.isEmpty());
  }

  private static Running serve(String classPath) throws Exception {
    return box.start(
        "serve --listen 127.0.0.1:0 --stats stats --cache " + cache + " Prices -cp " + classPath);
  }

  private static String fingerprint() throws Exception {
    return box.stats("stats").get("fingerprint").getAsString();
  }
}
