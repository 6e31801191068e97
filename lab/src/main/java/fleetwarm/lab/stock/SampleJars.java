package fleetwarm.lab.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.stream.Stream;

/** The jars of the services in a checkout's {@code samples/}, which a quick build leaves out. */
public final class SampleJars {
  private SampleJars() {}

  /** False in an installed distribution. */
  public static boolean areAtHand() {
    return Files.exists(folder().resolve("pom.xml"));
  }

  /** Builds it first if it is missing, or older than its sources. */
  static Path get(String name) throws IOException, InterruptedException {
    if (!areAtHand()) {
      throw new LabException("the sample '" + name + "' comes only with fleetwarm's sources");
    }
    Path module = folder().resolve(name);
    Path jar = module.resolve("target/" + name + ".jar");
    if (!Files.exists(jar) || hasChangedSince(module, jar)) {
      System.err.println("fleetwarm: building " + module);
      Files.deleteIfExists(jar);
      var maven =
          new ProcessBuilder(
              "mvn", "--quiet", "--batch-mode", "-Djansi.noreset=true", "-Dquick", "package");
      Process build = maven.directory(module.toFile()).redirectErrorStream(true).start();
      String messages = new String(build.getInputStream().readAllBytes(), UTF_8);
      if (build.waitFor() != 0) {
        throw new LabException("cannot build " + module + ":\n" + messages);
      }
    }
    return jar;
  }

  /** In a checkout, the script that runs the lab is {@code target/fleetwarm/fleetwarm}. */
  private static Path folder() {
    return Path.of(Launcher.script()).resolveSibling("../../samples").normalize();
  }

  private static boolean hasChangedSince(Path module, Path jar) throws IOException {
    // Spring Boot backdates its jar, but cannot backdate the change of that date.
    long builtMs = ((FileTime) Files.getAttribute(jar, "unix:ctime")).toMillis();
    try (Stream<Path> sources = Files.walk(module.resolve("src"))) {
      return Stream.concat(sources, Stream.of(module.resolve("pom.xml")))
          .anyMatch(source -> source.toFile().lastModified() > builtMs);
    }
  }
}
