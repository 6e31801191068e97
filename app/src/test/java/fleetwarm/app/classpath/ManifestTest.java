package fleetwarm.app.classpath;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDK's own class loader is the oracle, for the class path and the plugin path alike. */
class ManifestTest {
  private static final String MANIFEST = "META-INF/MANIFEST.MF";

  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Multi-Release: true\r\n",
        "multi-release: TRUE\n",
        "Multi-Release: false\n",
        "Multi-Release: true",
        "A: b\n\nName: A.class\nMulti-Release: true\n",
        "not a manifest"
      })
  void multiRelease_anyManifest_isAsUnderJava(String manifest) throws IOException {
    int release = Runtime.version().feature();
    List<String> files = new ArrayList<>(List.of(MANIFEST, manifest));
    for (String name : List.of("A", "B", "C", "D")) {
      files.addAll(List.of(name + ".class", "base"));
    }
    for (String name :
        List.of("11/A", "9/A", (release + 1) + "/A", release + "/B", "8/C", "7/D", "x/D", "9/E")) {
      files.addAll(List.of("META-INF/versions/" + name + ".class", name));
    }
    expectAsUnderJava(Jars.write(temp.resolve("app.jar"), files.toArray(String[]::new)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lib/one.jar",
        "lib/two.jar  lib/one.jar",
        "lib/o\n ne.jar",
        "gone.jar notes.txt classes lib/one.jar/ app.jar lib/two.jar",
        "classes/ lib/one.jar",
        "./lib/../a%20b+c.jar",
        "file:TEMP/lib/two.jar",
        "lib/*"
      })
  void classPath_anyValue_isAsUnderJava(String value) throws IOException {
    Files.createDirectories(temp.resolve("lib"));
    Files.writeString(Files.createDirectory(temp.resolve("classes")).resolve("B.class"), "folder");
    Files.writeString(temp.resolve("notes.txt"), "no jar");
    String onward = "Class-Path: two.jar ../app.jar\n";
    Jars.write(temp.resolve("lib/one.jar"), MANIFEST, onward, "A.class", "1", "B.class", "1");
    Jars.write(temp.resolve("lib/two.jar"), "B.class", "2", "C.class", "2");
    Jars.write(temp.resolve("a b+c.jar"), "B.class", "odd");
    String manifest = "Class-Path: " + value.replace("TEMP", temp.toString()) + "\n";
    Path app = Jars.write(temp.resolve("app.jar"), MANIFEST, manifest, "A.class", "app");
    Path link = Files.createDirectory(temp.resolve("elsewhere")).resolve("link.jar");

    expectAsUnderJava(
        Files.createSymbolicLink(link, app),
        Jars.write(temp.resolve("last.jar"), "C.class", "last", "D.class", "last"));
  }

  @Test
  void fingerprint_jarNamedByManifestChanges_differs() throws IOException {
    Path app = Jars.write(temp.resolve("app.jar"), MANIFEST, "Class-Path: lib.jar\n");
    Jars.write(temp.resolve("lib.jar"), "A.class", "one");
    byte[] before = BuildClasses.read(app.toString()).fingerprint();
    Jars.write(temp.resolve("lib.jar"), "A.class", "two");
    assertThat(BuildClasses.read(app.toString()).fingerprint()).isNotEqualTo(before);
  }

  private static void expectAsUnderJava(Path... entries) throws IOException {
    List<URL> urls = new ArrayList<>();
    for (Path entry : entries) {
      urls.add(entry.toRealPath().toUri().toURL());
    }
    String path = String.join(":", List.of(entries).stream().map(Path::toString).toList());
    BuildClasses build = BuildClasses.read(path);
    PluginPath plugins = new PluginPath(path);
    try (var loader = new URLClassLoader(urls.toArray(URL[]::new), null)) {
      for (String name : List.of("A", "B", "C", "D", "E")) {
        InputStream in = loader.getResourceAsStream(name + ".class");
        String expected = text(in == null ? null : in.readAllBytes());
        assertThat(text(build.classBytes(name))).as(name).isEqualTo(expected);
        assertThat(text(plugins.classBytes(name))).as("plugin " + name).isEqualTo(expected);
      }
    }
  }

  private static String text(byte[] bytes) {
    return bytes == null ? "absent" : new String(bytes, UTF_8);
  }
}
