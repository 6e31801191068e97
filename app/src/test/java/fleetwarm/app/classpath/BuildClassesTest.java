package fleetwarm.app.classpath;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildClassesTest {
  @TempDir Path temp;
  private int files;

  @Test
  void fingerprint_sameClassesPackedDifferently_isEqual() throws IOException {
    Path folder = temp.resolve("a folder");
    Files.createDirectories(folder.resolve("p"));
    Files.writeString(folder.resolve("p/A.class"), "first");
    Files.writeString(folder.resolve("B.class"), "second");
    Files.createSymbolicLink(folder.resolve("p/up"), folder);
    byte[] expected = read(folder).fingerprint();

    assertThat(read(jar("p/A.class", "first", "B.class", "second")).fingerprint())
        .isEqualTo(expected);
    assertThat(read(jar("B.class", "second", "notes.txt", "x", "p/A.class", "first")).fingerprint())
        .isEqualTo(expected);
    byte[] stored = zip(ZipEntry.STORED, "p/A.class", "first", "B.class", "second");
    assertThat(read(save(stored)).fingerprint()).isEqualTo(expected);
    assertThat(read(jar("B.class", "second") + ":" + jar("p/A.class", "first")).fingerprint())
        .isEqualTo(expected);
  }

  @Test
  void fingerprint_anyDifference_differs() throws IOException {
    BuildClasses build = read(jar("A.class", "ab", "B.class", "c"));
    assertThat(
            Arrays.asList(
                    build.fingerprint(new byte[] {1}, "17"),
                    build.fingerprint(new byte[] {2}, "17"),
                    build.fingerprint(new byte[] {1}, "25"),
                    build.fingerprint(),
                    read(jar("A.class", "ab", "B.class", "d")).fingerprint(),
                    read(jar("A.class", "a", "B.class", "bc")).fingerprint(),
                    read(jar("A.class", "ab", "C.class", "c")).fingerprint(),
                    read(jar("A.class", "ab", "B.class", "c", "C.class", "")).fingerprint())
                .stream()
                .map(Arrays::toString))
        .doesNotHaveDuplicates();
  }

  @Test
  void read_classTwiceOnPath_firstWins() throws IOException {
    Path small = jar("A.class", "small");
    Path large = jar("A.class", "large", "B.class", "b");
    assertThat(read(small + ":" + large).classBytes("A")).asString(UTF_8).isEqualTo("small");
    assertThat(read(large + ":" + small).classBytes("A")).asString(UTF_8).isEqualTo("large");
    assertThat(read(temp + "/*").classBytes("A")).asString(UTF_8).isEqualTo("small");
    assertThat(read(temp + "/*").classBytes("B")).asString(UTF_8).isEqualTo("b");
  }

  @Test
  void read_scriptInFrontOfJar_findsClasses() throws IOException {
    var bytes = new ByteArrayOutputStream();
    bytes.write("#!/bin/sh\nexec java -jar $0\n".getBytes(UTF_8));
    bytes.write(zip(ZipEntry.DEFLATED, "é/A.class", "first"));
    assertThat(read(save(bytes.toByteArray())).classBytes("é/A"))
        .asString(UTF_8)
        .isEqualTo("first");
  }

  @Test
  void read_moreEntriesThanPlainZipHolds_findsAll() throws IOException {
    String[] entries = new String[2 * 66_000];
    Arrays.setAll(entries, i -> i % 2 == 0 ? "C" + i / 2 + ".class" : "body" + i / 2);
    BuildClasses build = read(save(zip(ZipEntry.STORED, entries)));
    assertThat(build.classBytes("C0")).asString(UTF_8).isEqualTo("body0");
    assertThat(build.classBytes("C65999")).asString(UTF_8).isEqualTo("body65999");
  }

  @Test
  void read_largeClassInZip64Jar_isWhole() throws IOException {
    byte[] large = new byte[1 << 20];
    new Random(1).nextBytes(large);
    Path jar = temp.resolve("large.jar");
    Map<String, String> options = Map.of("create", "true", "forceZIP64End", "true");
    try (FileSystem zip = FileSystems.newFileSystem(jar, options)) {
      Files.write(zip.getPath("A.class"), large);
    }
    assertThat(read(jar).classBytes("A")).isEqualTo(large);
  }

  @Test
  void read_anyByteDamaged_failsOrKeepsClassIntact() throws IOException {
    String body = "some class bytes ".repeat(9);
    byte[] whole = zip(ZipEntry.DEFLATED, "A.class", body);
    int refused = 0;
    for (int i = 0; i < whole.length * 8; i++) {
      byte[] damaged = whole.clone();
      damaged[i / 8] ^= (byte) (1 << (i % 8));
      try {
        byte[] found = read(save(damaged)).classBytes("A");
        assertThat(found == null ? null : new String(found, UTF_8)).isIn(null, body);
      } catch (IOException e) {
        assertThat(e).hasMessageContaining(".jar on the class path");
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void read_badEntry_namesIt() throws IOException {
    Path cut = save(Arrays.copyOf(zip(ZipEntry.DEFLATED, "A.class", "first"), 60));
    assertThatThrownBy(() -> read(cut)).hasMessageContaining(cut.toString());
    assertThatThrownBy(() -> read(save(new byte[0]))).hasMessageContaining("on the class path");
    assertThatThrownBy(() -> read(temp.resolve("gone.jar")))
        .hasMessageContaining("gone.jar, which does not exist");
  }

  @Test
  void pluginPath_pluginAddedLater_isFoundButNothingOutside() throws IOException {
    Path folder = temp.resolve("plugins");
    PluginPath plugins = new PluginPath(folder + ":" + jar("J.class", "jarred"));
    assertThat(plugins.classBytes("Late")).isNull();
    Files.writeString(Files.createDirectory(folder).resolve("Late.class"), "late");
    Files.writeString(temp.resolve("Outside.class"), "outside");

    assertThat(plugins.classBytes("Late")).asString(UTF_8).isEqualTo("late");
    assertThat(plugins.classBytes("J")).asString(UTF_8).isEqualTo("jarred");
    assertThat(plugins.classBytes("../Outside")).isNull();
  }

  @Test
  void pluginPath_jarCutShortAnywhere_isPassedOverUntilItIsWhole() throws IOException {
    Path whole = Jars.write(temp.resolve("whole.jar"), "A.class", "whole");
    byte[] bytes = Files.readAllBytes(whole);
    Path copy = temp.resolve("copy.jar");
    var log = new ByteArrayOutputStream();
    PluginPath plugins = new PluginPath("" + copy, new PrintStream(log, true, UTF_8));

    for (int length = 0; length < bytes.length; length++) {
      Files.write(copy, Arrays.copyOf(bytes, length));
      assertThat(plugins.classBytes("A")).isNull();
    }
    Files.write(copy, bytes);

    assertThat(plugins.classBytes("A")).asString(UTF_8).isEqualTo("whole");
    assertThat(log.toString(UTF_8)).contains("copy.jar on the plugin path").hasLineCount(1);
  }

  @ParameterizedTest
  @CsvSource({"current, true", "current/j.jar, true", "current/*, true", "current, false"})
  void pluginPath_linkTurnedByDeploy_staysWithItsRelease(String path, boolean linkedAtStart)
      throws IOException {
    for (String release : List.of("one", "two")) {
      Path folder = Files.createDirectory(temp.resolve(release));
      Files.writeString(folder.resolve("A.class"), release);
      Jars.write(folder.resolve("j.jar"), "A.class", release);
    }
    Path link = temp.resolve("current");
    PluginPath early = new PluginPath(temp + "/" + path);
    Files.createSymbolicLink(link, Path.of("one"));
    assertThat(early.classBytes("Other")).isNull();
    PluginPath plugins = linkedAtStart ? new PluginPath(temp + "/" + path) : early;
    Files.delete(link);
    Files.createSymbolicLink(link, Path.of("two"));

    assertThat(plugins.classBytes("A")).asString(UTF_8).isEqualTo("one");
  }

  private static BuildClasses read(Object classPath) throws IOException {
    return BuildClasses.read(classPath.toString());
  }

  private Path jar(String... namesAndBodies) throws IOException {
    return save(zip(ZipEntry.DEFLATED, namesAndBodies));
  }

  private Path save(byte[] bytes) throws IOException {
    return Files.write(temp.resolve(files++ + ".jar"), bytes);
  }

  private byte[] zip(int method, String... namesAndBodies) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      zip.setComment("number " + files);
      for (int i = 0; i < namesAndBodies.length; i += 2) {
        byte[] body = namesAndBodies[i + 1].getBytes(UTF_8);
        var checksum = new CRC32();
        checksum.update(body);
        var entry = new ZipEntry(namesAndBodies[i]);
        entry.setMethod(method);
        entry.setSize(body.length);
        entry.setCrc(checksum.getValue());
        entry.setTime(1_000_000_000_000L + files * 86_400_000L);
        zip.putNextEntry(entry);
        zip.write(body);
      }
    }
    return bytes.toByteArray();
  }
}
