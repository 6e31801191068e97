package fleetwarm.hotspot.secrets;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.fingerprint.ClosedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JarTest {
  @Test
  void read_aDirectoryOfManyPieces_findsEachEntry(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("large.jar");
    List<String> names = new ArrayList<>();
    try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(file))) {
      for (int i = 0; i < 2_000; i++) {
        String name = "n".repeat(i % 100 == 0 ? 60_000 : i % 300) + i;
        ZipEntry entry = new ZipEntry(name);
        entry.setComment("c".repeat(i % 100 == 50 ? 60_000 : 0));
        out.putNextEntry(entry);
        out.write(name.getBytes(UTF_8));
        names.add(name);
      }
    }
    Jar jar = new Jar(new ClosedFile(file.toFile()));
    assertThat(jar.names()).isEqualTo(names);
    for (String name : names) {
      assertThat(jar.read(name)).isEqualTo(name.getBytes(UTF_8));
    }
  }
}
