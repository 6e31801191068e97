package fleetwarm.hotspot.instance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The part that files have in it. The lab's tests cover the JVM's. */
class FingerprintTest {
  @TempDir Path folder;

  @Test
  void jar_countsByItsFilesAlone() throws IOException {
    Hash build = of(jar("a.jar", "A.class", "one", "app.yaml", "two"));

    assertThat(of(jar("b c.jar", "app.yaml", "two", "META-INF/", "", "A.class", "one")))
        .isEqualTo(build);
    assertThat(of(jar("a.jar", "A.class", "onf", "app.yaml", "two"))).isNotEqualTo(build);
    assertThat(of(jar("a.jar", "A.class", "one", "app.yaml", "twp"))).isNotEqualTo(build);
    assertThat(of(jar("a.jar", "A.class", "two", "app.yaml", "one"))).isNotEqualTo(build);
  }

  @Test
  void classPath_countsInOrder_butNotWhatTheJvmPassesOver() throws IOException {
    String one = jar("one.jar", "A.class", "one");
    String two = jar("two.jar", "A.class", "two");
    Path junk = Files.writeString(folder.resolve("junk.jar"), "no zip");

    assertThat(of(one + ":" + two))
        .isNotEqualTo(of(two + ":" + one))
        .isEqualTo(of(one + ":absent.jar:" + junk + ":" + two + ":" + one));
  }

  @Test
  void jarsThatAManifestNames_count() throws IOException {
    String main = jar("main.jar", "META-INF/MANIFEST.MF", "Class-Path: my%20lib.jar main.jar\n");
    jar("my lib.jar", "A.class", "one");
    Hash build = of(main);

    jar("my lib.jar", "A.class", "two");

    assertThat(of(main)).isNotEqualTo(build);
  }

  @Test
  void folder_countsByItsClassesAlone() throws IOException {
    Path type = Files.createDirectory(folder.resolve("shop")).resolve("A.class");
    Files.writeString(type, "one");
    Files.createSymbolicLink(folder.resolve("loop"), folder);
    Hash build = of(folder.toString());

    Files.writeString(folder.resolve("service.log"), "started");
    assertThat(of(folder.toString())).isEqualTo(build);
    Files.writeString(type, "two");
    assertThat(of(folder.toString())).isNotEqualTo(build);
  }

  private static Hash of(String classPath) throws IOException {
    return Hash.of(Fingerprint.addAll(classPath, new ByteWriter()).toByteArray());
  }

  /** Takes names and contents in turn. */
  private String jar(String name, String... files) throws IOException {
    try (var zip = new ZipOutputStream(Files.newOutputStream(folder.resolve(name)))) {
      for (int i = 0; i < files.length; i += 2) {
        zip.putNextEntry(new ZipEntry(files[i]));
        zip.write(files[i + 1].getBytes(UTF_8));
      }
    }
    return folder.resolve(name).toString();
  }
}
