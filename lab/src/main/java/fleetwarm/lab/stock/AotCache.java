package fleetwarm.lab.stock;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Folders;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarFile;

/** The JDK's own remedy for slow starts: classes and profiles from a training run. */
public final class AotCache {
  private static final int POLL_MS = 100;

  private AotCache() {}

  /**
   * Trains until the compilers are idle, unless an earlier command has, and returns the options of
   * a JVM that must use the result.
   */
  public static List<String> train(Jvm jvm, Checked work, Notebook notebook, Patience patience)
      throws IOException, InterruptedException {
    Path file =
        Workspace.keep(
            notebook.place("aot-cache", jvm, work.job()),
            draft ->
                patience.untilSteady(
                    "AOT training",
                    List.of(jvm.withOptions("-XX:AOTCacheOutput=" + draft).plain(work))));
    return List.of("-XX:AOTMode=on", "-XX:AOTCache=" + file);
  }

  /**
   * Runs {@code fleetwarm prepare --aot} on one cycle of requests, unless an earlier command has,
   * and returns the options of {@code fleetwarm java} that use the result.
   */
  public static List<String> prepare(Jvm jvm, Checked work, Notebook notebook)
      throws IOException, InterruptedException {
    var scripts = Folders.read(Path.of(jvm.launcher()).resolveSibling("conf")).values();
    Path folder = notebook.place("aot-" + Workspace.digest(List.copyOf(scripts)), jvm, work.job());
    // The folder cannot be made elsewhere and moved. Its key is written last.
    if (!Files.exists(folder.resolve("fleetwarm.key"))) {
      List<String> program =
          new ArrayList<>(List.of(jvm.launcher(), "prepare", "--aot", "" + folder));
      if (work.job().isServer()) {
        prepareServer(jvm, work, program);
      } else {
        program.add("--");
        Path input =
            Files.write(jvm.scratch().newFile(".requests"), work.job().requests().get(0).cycle());
        jvm.scratch()
            .run(
                new ProcessBuilder(jvm.command(program, work.job(), ""))
                    .redirectInput(input.toFile()));
      }
    }
    return List.of("--aot=" + folder);
  }

  /**
   * Runs {@code fleetwarm prepare --aot --fetch} as an init step would, and returns the options of
   * {@code fleetwarm java} that use the result.
   */
  public static List<String> fetch(Jvm jvm, Job job, Cache cache)
      throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(jvm.scratch().folder(), "aot-");
    List<String> program =
        new ArrayList<>(List.of(jvm.launcher(), "prepare", "--aot", "" + folder, "--fetch"));
    program.addAll(cache.arguments());
    program.add("--");
    long fromNs = System.nanoTime();
    String said = jvm.scratch().run(new ProcessBuilder(jvm.command(program, job, "0")));
    if (!Files.exists(folder.resolve("fleetwarm.key"))) {
      throw new LabException("the seeder has left no AOT cache to fetch: " + said);
    }
    System.err.printf("  fetched an AOT cache in %.2f s%n", (System.nanoTime() - fromNs) / 1e9);
    return List.of("--aot=" + folder);
  }

  private static void prepareServer(Jvm jvm, Checked work, List<String> program)
      throws IOException, InterruptedException {
    Path busy = jvm.scratch().newFile(".busy");
    program.addAll(List.of("--while", "while [ -e '" + busy + "' ]; do sleep 1; done", "--"));
    Instance training = jvm.start(program, work, jvm.scratch().newFile(".json"));
    while (!training.hasFailed() && training.answers() < training.cycleLength() / 2) {
      Thread.sleep(POLL_MS);
    }
    training.rest();
    Files.delete(busy);
    while (!training.hasFailed()) {
      Thread.sleep(POLL_MS);
    }
    training.finish().orThrow();
  }

  /** The cache holds no class of Spring Boot's own loader, so its fat jar is extracted. */
  public static Checked extracted(Jvm jvm, Checked work) throws IOException, InterruptedException {
    Job job = work.job();
    Path fat = job.jar();
    if (fat == null || !isSpringBoot(fat)) {
      return work;
    }
    Path folder =
        Workspace.keepFolder(
            fat.resolveSibling("extracted"),
            draft ->
                jvm.scratch()
                    .run(
                        new ProcessBuilder(
                            jvm.jdk().java(),
                            "-Djarmode=tools",
                            "-jar",
                            "" + fat,
                            "extract",
                            "--destination",
                            "" + draft)));
    return new Checked(job.withJar(folder.resolve(fat.getFileName())), work.responses());
  }

  private static boolean isSpringBoot(Path jar) throws IOException {
    try (var content = new JarFile(jar.toFile())) {
      return content.getEntry("BOOT-INF/classpath.idx") != null;
    }
  }
}
