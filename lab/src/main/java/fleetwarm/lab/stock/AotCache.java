package fleetwarm.lab.stock;

import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.services.Workspace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;

/** The JDK's own remedy for slow starts: classes and profiles from a training run. */
public final class AotCache {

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
