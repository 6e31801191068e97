package fleetwarm.hotspot.race;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Installs meet collections, class loads, redefinitions and unloading, and the VM verifies all. */
class InstallRacesTest {
  private static final long LIMIT_S = 600;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"-XX:+UseG1GC", "-XX:+UseSerialGC", "-XX:+UseParallelGC"})
  void upsetAfterEachStep_leavesRightCodeOrNone(String collector) throws Exception {
    assertThat(run("steps", collector)).containsPattern("installs: [1-9]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-XX:+UseG1GC -XX:+ExplicitGCInvokesConcurrent -XX:+VerifyDuringGC",
        "-XX:+UseSerialGC",
        "-XX:+UseParallelGC"
      })
  void upsetsOnOtherThreads_leaveEachNewLoaderWarmAndRight(String flags) throws Exception {
    assertThat(run("storm", flags.split(" "))).contains("installs: " + Storm.ROUNDS);
  }

  private String run(String mode, String... flags) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(System.getProperty("java.home") + "/bin/java");
    command.addAll(
        List.of(
            "-Xmx64m",
            "-XX:ParallelGCThreads=2",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:+VerifyBeforeGC",
            "-XX:+VerifyAfterGC",
            "-XX:-CreateCoredumpOnCrash",
            // If C2 inlined it first, it would get no code of its own until the seeder's sweep.
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=dontinline," + Copy.TILL + "::applyAsInt",
            "-XX:ErrorFile=" + folder.resolve("crash.log"),
            "--add-exports=java.base/jdk.internal.loader=ALL-UNNAMED",
            "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
            "-javaagent:" + agent()));
    command.addAll(List.of(flags));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), Races.class.getName(), mode));
    Path output = folder.resolve("output");
    Process jvm =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      jvm.waitFor(LIMIT_S, TimeUnit.SECONDS);
    } finally {
      jvm.destroyForcibly();
    }
    assertThat(jvm.waitFor()).as(Files.readString(output)).isZero();
    return Files.readString(output);
  }

  private Path agent() throws IOException {
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Premain-Class", Races.class.getName());
    attributes.putValue("Can-Redefine-Classes", "true");
    Path jar = folder.resolve("agent.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return jar;
  }
}
