package fleetwarm.app.classpath;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreparedBuildsTest {
  private static final String MANIFEST = "META-INF/MANIFEST.MF";

  /** "Aa" and "BB" have one hash code. */
  private static final List<String> NAMES = List.of("Aa", "BB", "p/C", "D", "E", "Absent");

  @TempDir Path temp;
  private final ByteArrayOutputStream log = new ByteArrayOutputStream();
  private PreparedBuilds builds;
  private String path;
  private Path table;

  @BeforeEach
  void prepare() throws IOException {
    Files.createDirectory(temp.resolve("lib"));
    Files.writeString(Files.createDirectory(temp.resolve("classes")).resolve("D.class"), "d1");
    jar("lib/app.jar", MANIFEST, "Class-Path: ../x.jar ../y.jar\n", "Aa.class", "a1");
    jar("x.jar", "BB.class", "b1", "p/C.class", "c1");
    path = temp + "/classes:" + temp + "/lib/*";
    builds = new PreparedBuilds(List.of(temp.resolve("prepared").toFile()));
    table = builds.prepare(path).toPath();
  }

  @Test
  void open_nothingChanged_isTheSameBuildFromTheTable() throws IOException {
    Classes prepared = open();
    assertThat(prepared).isInstanceOf(PreparedClasses.class);
    expectSame(prepared, BuildClasses.read(path));
    assertThat(log.size()).isZero();
  }

  @Test
  void open_classThatNamesAnAbsentOne_isNotSelfContained() throws IOException {
    String prefix = "fleetwarm/app/classpath/";
    Path folder = Files.createDirectories(temp.resolve("classes").resolve(prefix));
    for (String file : List.of("Jars.class", "PreparedBuildsTest.class")) {
      try (var in = getClass().getResourceAsStream(file)) {
        Files.copy(in, folder.resolve(file));
      }
    }
    builds.prepare(path);

    assertThat(open().isSelfContained(prefix + "Jars")).isTrue();
    assertThat(open().isSelfContained(prefix + "PreparedBuildsTest")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lib/app.jar", "x.jar", "y.jar", "lib/new.jar", "classes/D.class"})
  void open_fileChangedAtSameSizeAndTime_isTheNewBuild(String changed) throws IOException {
    byte[] before = open().fingerprint();
    switch (changed) {
      case "lib/app.jar" ->
          jar(changed, MANIFEST, "Class-Path: ../x.jar ../y.jar\n", "Aa.class", "a2");
      case "x.jar" -> jar(changed, "BB.class", "b2", "p/C.class", "c1");
      case "classes/D.class" -> Files.writeString(temp.resolve(changed), "d2");
      default -> jar(changed, "E.class", "e1");
    }
    Classes classes = open();

    expectSame(classes, BuildClasses.read(path));
    assertThat(classes.fingerprint()).isNotEqualTo(before);
    assertThat(log.toString(UTF_8)).contains("has changed").hasLineCount(1);
  }

  @Test
  void classBytes_deployOverwritesJarAndPreparesAgain_areThoseFingerprinted() throws IOException {
    BuildClasses original = BuildClasses.read(path);
    Classes running = open();
    jar("x.jar", "BB.class", "b2");
    assertThat(builds.prepare(path)).isEqualTo(table.toFile());

    expectSame(running, original);
    expectSame(open(), BuildClasses.read(path));
    assertThat(log.size()).isZero();
  }

  @Test
  void classBytes_tableDamagedOrCutAnywhere_areStillRight() throws IOException {
    BuildClasses original = BuildClasses.read(path);
    byte[] whole = Files.readAllBytes(table);
    for (int i = 0; i < whole.length; i++) {
      byte[] damaged = whole.clone();
      damaged[i] ^= (byte) (1 << i % 8);
      Files.write(table, damaged);
      expectSame(open(), original);
      Files.write(table, Arrays.copyOf(whole, i));
      expectSame(open(), original);
    }
    assertThat(log.toString(UTF_8)).contains("it is damaged");
  }

  @Test
  void classBytes_tableOverwrittenInPlaceByAnotherBuild_areRefused() throws IOException {
    Classes running = open();
    jar("x.jar", "BB.class", "b2", "p/C.class", "c1");
    var elsewhere = new PreparedBuilds(List.of(temp.resolve("elsewhere").toFile()));
    Files.write(table, Files.readAllBytes(elsewhere.prepare(path).toPath()));

    assertThatThrownBy(() -> running.classBytes("BB")).hasMessageContaining("another build");
  }

  private Classes open() throws IOException {
    return builds.open(path, new PrintStream(log, true, UTF_8));
  }

  private void jar(String name, String... namesAndBodies) throws IOException {
    Path jar = Jars.write(temp.resolve(name), namesAndBodies);
    Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
  }

  private static void expectSame(Classes actual, Classes expected) throws IOException {
    assertThat(actual.fingerprint()).isEqualTo(expected.fingerprint());
    for (String name : NAMES) {
      assertThat(actual.classBytes(name)).as(name).isEqualTo(expected.classBytes(name));
    }
  }
}
