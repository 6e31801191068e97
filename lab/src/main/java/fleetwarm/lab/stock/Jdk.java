package fleetwarm.lab.stock;

import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A JDK 25, or a JDK 21 that the user has named. */
public record Jdk(Path home) {
  private static final Path INSTALLED = Path.of("/usr/lib/jvm");

  public Jdk {
    home = home.toAbsolutePath();
  }

  /** The one in {@code JAVA25_HOME}, the one that runs the lab, or one in the usual place. */
  public static Optional<Jdk> find() throws IOException {
    List<Path> homes = new ArrayList<>();
    Optional.ofNullable(System.getenv("JAVA25_HOME")).map(Path::of).ifPresent(homes::add);
    homes.add(Path.of(System.getProperty("java.home")));
    if (Files.isDirectory(INSTALLED)) {
      try (Stream<Path> installed = Files.list(INSTALLED)) {
        homes.addAll(installed.sorted().toList());
      }
    }
    for (Path home : homes) {
      if (new Jdk(home).is(25)) {
        return Optional.of(new Jdk(home));
      }
    }
    return Optional.empty();
  }

  /** The one that the user named, or else any. */
  public static Jdk choose(@Nullable Path home) throws IOException {
    if (home == null) {
      return find().orElseThrow(() -> new LabException("found no JDK 25; name one with --jdk25"));
    }
    if (!new Jdk(home).is(25) && !new Jdk(home).is(21)) {
      throw new LabException("--jdk: there is no JDK 25 or 21 in " + home);
    }
    return new Jdk(home);
  }

  public String java() {
    return home.resolve("bin/java").toString();
  }

  /** Names its exact build. */
  String release() throws IOException {
    return Files.readString(home.resolve("release"));
  }

  public boolean is(int version) throws IOException {
    return Files.isRegularFile(home.resolve("release"))
        && release().contains("JAVA_VERSION=\"" + version);
  }
}
