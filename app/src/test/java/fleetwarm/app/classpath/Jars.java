package fleetwarm.app.classpath;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

final class Jars {
  private Jars() {}

  /** Writes a jar of text files, in place if it exists. Its bytes depend on nothing else. */
  static Path write(Path jar, String... namesAndBodies) throws IOException {
    try (var zip = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (int i = 0; i < namesAndBodies.length; i += 2) {
        var entry = new ZipEntry(namesAndBodies[i]);
        entry.setTime(1_000_000_000_000L);
        zip.putNextEntry(entry);
        zip.write(namesAndBodies[i + 1].getBytes(UTF_8));
      }
    }
    return jar;
  }
}
