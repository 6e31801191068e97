package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Traits;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The part that files and options have in it. The lab's tests cover the JVM's. */
class FingerprintTest extends Builds {
  private static final String MANIFEST = "META-INF/MANIFEST.MF";

  @Test
  void jar_countsByItsCodeAlone() throws IOException {
    Hash build = of(jar("a.jar", "A.class", "one", "lib/b.jar", "two", "app.yaml", "three"));

    assertThat(of(jar("b c.jar", "lib/b.jar", "two", "META-INF/", "", "A.class", "one", "x", "")))
        .isEqualTo(build);
    assertThat(of(jar("a.jar", "A.class", "onf", "lib/b.jar", "two"))).isNotEqualTo(build);
    assertThat(of(jar("a.jar", "A.class", "one", "lib/b.jar", "twp"))).isNotEqualTo(build);
  }

  @Test
  void name_makesAnotherBuildAndRelease_ofTheSameCode() throws IOException {
    String path = "-Djava.class.path=" + jar("a.jar", "A.class", "one");
    String alike = "--name=" + "x".repeat(127);
    List<Fingerprint> builds =
        List.of(launched(path), launched(path, alike + 1), launched(path, alike + 2));

    assertThat(builds).map(Fingerprint::get).doesNotHaveDuplicates();
    assertThat(builds).map(build -> Traits.of(build.traits()).release()).doesNotHaveDuplicates();
    assertThat(launched(path, alike + 1).get()).isEqualTo(builds.get(1).get());
  }

  @Test
  void jar_behindALaunchScript_counts() throws IOException {
    String jar = jar("a.jar", "A.class", "one");
    Path script = Files.writeString(folder.resolve("a.sh"), "#!/bin/sh\nexec java -jar $0\n");
    Files.write(script, Files.readAllBytes(Path.of(jar)), APPEND);

    assertThat(of(script.toString())).isEqualTo(of(jar)).isNotEqualTo(of("absent.jar"));
  }

  @Test
  void jar_withMoreFilesThanAPlainZipHolds_counts() throws IOException {
    List<String> files = new ArrayList<>(List.of("A.class", "one"));
    for (int i = 0; i < 66_000; i++) {
      files.addAll(List.of(i + ".txt", ""));
    }

    assertThat(of(jar("large.jar", files.toArray(new String[0]))))
        .isEqualTo(of(jar("a.jar", "A.class", "one")));
  }

  @ParameterizedTest
  @ValueSource(longs = {3_600_000, -3_600_000})
  void isSinceStart_clockIsSetMeanwhile_goesByBothSettings(long stepMs) {
    long startedAtMs = System.currentTimeMillis() - 600_000;
    Start start = new Start(startedAtMs);
    long nowMs = System.currentTimeMillis() + stepMs;

    assertThat(start.isSinceStart(startedAtMs + 300_000, nowMs)).as("before the step").isTrue();
    assertThat(start.isSinceStart(nowMs - 300_000, nowMs)).as("after it").isTrue();
    assertThat(start.isSinceStart(nowMs - 900_000, nowMs)).as("before the start").isFalse();
  }

  @Test
  void jar_writtenSinceTheStart_isNotTheNewBuildWhateverItsTime() throws IOException {
    String jar = jar("a.jar", "A.class", "one");
    Files.setLastModifiedTime(Path.of(jar), FileTime.fromMillis(500));
    Hash newBuild = of(jar);

    startedAtMs = 1_000;

    assertThat(of(jar)).isNotEqualTo(newBuild);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Djava.class.path=DIR/a.jar", "-Djava.class.path=DIR/main.jar"})
  void openJar_isAnInstancesBuildUntilItsContentChanges(String option) throws Exception {
    jar("main.jar", MANIFEST, "Class-Path: a.jar\n");
    Path jar = Path.of(jar("a.jar", "A.class", "one"));
    Hash build = launched(option).get();
    startNow();
    seeds = false;
    try (var open = new ZipFile(jar.toFile())) {
      Fingerprint touched = launched(option);
      Fingerprint written = launched(option);
      startedAtMs = Long.MAX_VALUE;
      Files.setLastModifiedTime(jar, FileTime.fromMillis(500));
      assertThat(touched.get()).isEqualTo(build);

      jar("a.jar", "A.class", "two");

      assertThat(written.get()).isNotIn(build, launched(option).get());
      assertThat(open.size()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Djava.class.path=DIR/current/a.jar", "--code=DIR/current"})
  void release_swappedSinceTheStart_isNeitherBuild(String option) throws IOException {
    jar("current/a.jar", "A.class", "one");
    jar("other/a.jar", "A.class", "two");
    Hash before = launched(option).get();
    Fingerprint running = launched(option);

    Files.move(folder.resolve("current"), folder.resolve("old"));
    Files.move(folder.resolve("other"), folder.resolve("current"));

    assertThat(running.get()).isNotIn(before, launched(option).get());
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "current"})
  void link_setBeforeTheAgentsFirstLook_isNotThatBuild(String onTheWay) throws Exception {
    Hash build = of(jar("v1/a.jar", "A.class", "one"));
    Files.createSymbolicLink(folder.resolve("current"), Path.of("latest"));
    // The kernel's clock for files is up to a tick behind.
    Thread.sleep(50);
    startedAtMs = System.currentTimeMillis();
    assertThat(of(folder + "/v1/a.jar")).isEqualTo(build);
    Thread.sleep(50);

    Files.createSymbolicLink(folder.resolve("latest"), Path.of("v1"));

    assertThat(of(folder + "/" + onTheWay + "/a.jar")).isNotEqualTo(build);
  }

  @Test
  void jar_countsByWhichVersionsOfItsClassesApply() throws IOException {
    String multi = "Multi-Release: true\n";
    String version = "META-INF/versions/21/A.class";
    Hash build = of(jar("a.jar", MANIFEST, multi, "A.class", "one", version, "two"));

    assertThat(build)
        .isNotEqualTo(of(jar("b.jar", MANIFEST, "A: b\n", "A.class", "one", version, "two")))
        .isNotEqualTo(of(jar("c.jar", MANIFEST, multi, "A.class", "two", version, "one")));
  }

  @Test
  void classPath_withAnEmptyEntry_hasTheCurrentFolder() {
    assertThat(List.of(of(""), of("absent.jar:"), of(":absent.jar")))
        .containsOnly(of("."))
        .doesNotContain(of("absent.jar"));
    assertThat(launched("-Djava.class.path=", "-Djdk.module.main=shop").get())
        .isEqualTo(of("absent.jar"));
  }

  @Test
  void folderOnTheClassPath_coversAClassOnlyWhereTheJvmWouldFindIt() throws IOException {
    Files.writeString(Files.createDirectory(folder.resolve("rules")).resolve("A.class"), "one");

    Coverage coverage = launched("-Djava.class.path=DIR").coverage();

    assertThat(coverage.hasClass("rules/A.class", "one".getBytes(UTF_8))).isTrue();
    assertThat(coverage.hasClass("A.class", "one".getBytes(UTF_8))).isFalse();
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

  @ParameterizedTest
  @CsvSource({
    "CLASSPATH, first:lib/*:last, a b",
    "JDK_JAVA_OPTIONS, --class-path=lib//*, a b",
    "JDK_JAVA_OPTIONS, -ea @DIR/arguments, a b",
    "CLASSPATH, other/lib/*:lib/*.jar:*, b a"
  })
  void classPath_isSortedOnlyWithinAWildcard(String variable, String value, String order)
      throws IOException {
    write("arguments", "-cp\n\"lib/*\"");
    Map<String, String> environment = Map.of(variable, value.replace("DIR", folder.toString()));
    List<File> entries = files("z.jar lib/b.jar lib/a.jar lib/0");

    Wildcards.sort(entries, name -> environment.getOrDefault(name, ""));

    assertThat(entries)
        .isEqualTo(files("z.jar " + order.replaceAll("[ab]", "lib/$0.jar") + " lib/0"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Class-Path: my%20lib.jar main.jar\n",
        "Class-Path: a.jar\tFILE:my%20lib.jar#part\n",
        "Class-Path: a.jar\nClass-Path: my%20lib.jar\n\nName: x\nClass-Path: a.jar\n",
        "A: b\rClass-Path: %2 %g0 %00 file: // my%2\r 0lib.jar\r\rClass-Path: a.jar\r",
        "A: b\r\nclass-path: http://elsewhere/x.jar %% my%2\r\n 0lib.jar\r\n\r\nName: x\r\n"
      })
  void jarsThatAManifestNames_count(String manifest) throws IOException {
    String main = jar("main.jar", MANIFEST, manifest);
    jar("my lib.jar", "A.class", "one");
    Hash build = of(main);

    jar("my lib.jar", "A.class", "two");

    assertThat(of(main)).isNotEqualTo(build);
  }

  @Test
  void manifest_inLowerCase_counts() throws IOException {
    String main =
        jar("main.jar", "meta-inf/manifest.mf", "Class-Path: file://" + folder + "/[a].jar\n");
    Hash build = of(main);

    jar("[a].jar", "A.class", "one");

    assertThat(of(main)).isNotEqualTo(build);
  }

  @Test
  void classesOfAJar_countInTheirPlaces() throws IOException {
    assertThat(of(jar("a.jar", "new/A.class", "one", "old/A.class", "two")))
        .isNotEqualTo(of(jar("b.jar", "new/A.class", "two", "old/A.class", "one")));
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

  @ParameterizedTest
  @CsvSource({
    "-Xbootclasspath/a:DIR/a.jar, a.jar",
    "--patch-module=java.base=DIR/a.jar, a.jar",
    "-Djdk.module.path=DIR, a.jar",
    "-Djdk.module.upgrade.path=DIR, a.jar",
    "--code=DIR, webapps/shop.v2/WEB-INF/lib/a.jar",
    "--code=DIR, deep/down/a.jar",
    "--code=DIR, a.ear",
    "-javaagent:DIR/a.jar=options, a.jar",
    "-agentlib:instrument=DIR/a.jar, a.jar"
  })
  void codeOutsideTheClassPath_counts(String option, String file) throws IOException {
    jar(file, "A.class", "one");
    Hash build = launched(option).get();

    jar(file, "A.class", "two");

    assertThat(launched(option).get()).isNotEqualTo(build);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Djava.class.path=", "-Djdk.module.path="})
  void relativePath_startsAtUserDir(String option) throws IOException {
    String jar = jar("a.jar", "A.class", "one");

    assertThat(launched("-Duser.dir=DIR", option + "a.jar").get())
        .isEqualTo(launched(option + jar).get());
  }

  @Test
  void sameJar_inAnotherUse_isAnotherBuild() throws IOException {
    String jar = jar("a.jar", "A.class", "one");

    assertThat(
            Stream.of(
                    "-Djava.class.path=",
                    "-Djdk.module.path=",
                    "-Djdk.module.upgrade.path=",
                    "-Xbootclasspath/a:",
                    "--patch-module=java.base=",
                    "--patch-module=java.sql=",
                    "--code=")
                .map(option -> launched(option + jar).get()))
        .doesNotHaveDuplicates();
  }

  @Test
  void entriesOfOneName_countInTheirOrder() throws IOException {
    assertThat(of(edited(jar("a.jar", "A.class", "one", "B.class", "two"), "B.class", "A.class")))
        .isNotEqualTo(
            of(edited(jar("b.jar", "A.class", "two", "B.class", "one"), "B.class", "A.class")));
  }

  @ParameterizedTest
  @ValueSource(chars = {0, 1, 'x'})
  void jarWhoseCommentLooksLikeItsEnd_counts(char filling) throws IOException {
    String comment = "PK\5\6" + String.valueOf(filling).repeat(16) + "\0\0 and more";
    List<Hash> builds = new ArrayList<>();
    for (String content : List.of("one", "two")) {
      String jar = jar("a.jar", "A.class", content);
      builds.add(of(edited(jar, "\0\0\\z", (char) comment.length() + "\0" + comment)));
    }

    assertThat(builds).doesNotHaveDuplicates();
  }

  @Test
  void webArchive_countsTheSameWhileItIsUnpacked() throws Exception {
    jar("webapps/shop.war", "WEB-INF/lib/a.jar", "one");
    Hash build = launched("--code=DIR").get();
    startNow();

    Files.createDirectories(folder.resolve("webapps/shop"));
    assertThat(launched("--code=DIR").get()).isEqualTo(build);
    jar("webapps/shop/WEB-INF/lib/a.jar", "A.class", "one");

    assertThat(launched("--code=DIR").get()).isEqualTo(build);
  }

  @Test
  void folderBesideAWebArchive_countsByHowItDiffers() throws IOException {
    jar("webapps/shop.war", "A.class", "one", "B.class", "two", "x.glass", "", "c.zip", "three");
    Hash build = launched("--code=DIR").get();
    write("webapps/shop/A.class", "one");
    write("webapps/shop/c.zip", "three");
    Hash lacking = launched("--code=DIR").get();
    write("webapps/shop/B.class", "other");
    Hash patched = launched("--code=DIR").get();

    write("webapps/shop/B.class", "two");

    assertThat(launched("--code=DIR").get()).isEqualTo(build);
    assertThat(List.of(build, lacking, patched)).doesNotHaveDuplicates();
  }

  @Test
  void jarsThatATreeNames_countInTheirOrder() throws IOException {
    jar("x.jar", "A.class", "one");
    jar("y.jar", "B.class", "two");
    jar("tree/a.jar", MANIFEST, "Class-Path: ../x.jar ../y.jar\n");
    Hash build = launched("--code=DIR/tree").get();
    jar("x.jar", "B.class", "two");
    Hash other = launched("--code=DIR/tree").get();

    jar("y.jar", "A.class", "one");

    Hash swapped = launched("--code=DIR/tree").get();
    jar("tree/a.jar", MANIFEST, "Class-Path: ../y.jar ../x.jar\n");

    assertThat(launched("--code=DIR/tree").get()).isEqualTo(build);
    assertThat(List.of(build, other, swapped)).doesNotHaveDuplicates();
  }

  @Test
  void unpackedApplications_withTheirNamesSwapped_areAnotherBuild() throws IOException {
    write("webapps/a/WEB-INF/classes/A.class", "one");
    write("webapps/b/WEB-INF/classes/A.class", "two");
    Hash build = launched("--code=DIR").get();

    write("webapps/a/WEB-INF/classes/A.class", "two");
    write("webapps/b/WEB-INF/classes/A.class", "one");

    assertThat(launched("--code=DIR").get()).isNotEqualTo(build);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.rar", "a.sar", "a.ear", "lib/a.zip", "a.JAR", "a.Zip"})
  void archiveInAnArchive_counts(String inner) throws IOException {
    assertThat(of(jar("a.ear", inner, "one"))).isNotEqualTo(of(jar("b.ear", inner, "two")));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100_000, 3_000_000})
  void classesWithOneCrcAndSize_areTwoBuilds(int padding) throws IOException {
    String rest = "x".repeat(padding);

    assertThat(of(jar("a.jar", "A.class", "plumless" + rest)))
        .isNotEqualTo(of(jar("b.jar", "A.class", "buckeroo" + rest)));
  }

  @Test
  void largeJar_countsByItsClassesInTheirPlacesInAnyOrder() throws IOException {
    List<String> files = new ArrayList<>();
    for (int i = 0; i < 3_000; i++) {
      files.addAll(List.of(i + ".class", ("class " + i).repeat(10)));
    }
    Hash build = of(jar("a.jar", files.toArray(new String[0])));

    Collections.rotate(files, 1_000);
    files.addAll(List.of("app.yaml", "a setting"));
    assertThat(of(jar("a.jar", files.toArray(new String[0])))).isEqualTo(build);
    Collections.swap(files, 0, 2);
    assertThat(of(jar("a.jar", files.toArray(new String[0])))).isNotEqualTo(build);
  }

  @ParameterizedTest
  @CsvSource({
    "-Djava.class.path=DIR, A.class",
    "--code=DIR, A.class",
    "--code=DIR, A.java",
    "--code=DIR, a.jar"
  })
  void filesOfAFolder_countInTheirPlaces(String option, String name) throws IOException {
    jar("new/" + name, "A.class", "one");
    Hash build = launched(option).get();

    Files.move(folder.resolve("new"), folder.resolve("old"));

    assertThat(launched(option).get()).isNotEqualTo(build);
  }

  @Test
  void anyFileThatCodeNames_countsWhole() throws IOException {
    write("rules.groovy", "one");
    Hash build = launched("--code=DIR/rules.groovy").get();

    write("rules.groovy", "two");

    assertThat(launched("--code=DIR/rules.groovy").get()).isNotEqualTo(build);
  }

  @Test
  void secondLinkToAFolder_countsByWhereItLeads() throws IOException {
    Files.createDirectory(folder.resolve("root"));
    for (String release : List.of("a", "b")) {
      write(release + "/A.class", release);
      Files.createSymbolicLink(folder.resolve("root/" + release), folder.resolve(release));
    }
    Path link = Files.createSymbolicLink(folder.resolve("root/current"), Path.of("a"));
    Hash build = launched("--code=DIR/root").get();

    Files.delete(link);
    Files.createSymbolicLink(link, Path.of("b"));

    assertThat(launched("--code=DIR/root").get()).isNotEqualTo(build);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--not-code", "--plugin-path"})
  void declaredFolder_isLeftOutOfARoot_butNoRootIsLeftOutOfIt(String option) throws IOException {
    write("app/A.class", "one");
    Hash build = launched("--code=DIR/app").get();

    write("app/work/B.class", "two");

    assertThat(launched("--code=DIR/app", option + "=DIR/app/work", option + "=DIR").get())
        .isEqualTo(build)
        .isNotEqualTo(launched("--code=DIR/app").get());
  }

  @Test
  void ownAgentAndExports_doNotCount() throws IOException {
    jar("own.jar", MANIFEST, "Premain-Class: fleetwarm.hotspot.agent.Agent\n", "A.class", "one");

    assertThat(launched("-javaagent:DIR/own.jar=--seed", "--add-opens=java.base/a=b").get())
        .isEqualTo(launched().get());
  }

  @Test
  void traits_nameThePartsButNoPathOrSecret() throws IOException {
    jar("app.jar", MANIFEST, "Main-Class: boot.Launcher\nStart-Class: shop.Main\n");
    jar("spy.jar", MANIFEST, "Premain-Class: com.example.Spy\n", "A.class", "one");

    Map<String, String> traits =
        launched(
                "-Djava.class.path=DIR/app.jar",
                "-Dsun.java.command=DIR/app.jar --password=secret",
                "-javaagent:DIR/spy.jar=token=secret",
                "-agentpath:DIR/libprobe.so=secret")
            .traits();

    assertThat(traits.keySet()).startsWith("main class", "code", "module path", "agents");
    assertThat(traits).containsEntry("main class", "shop.Main").containsEntry("collector", "G1");
    assertThat(traits.get("agents")).matches("Spy \\p{XDigit}+, libprobe.so");
    assertThat(traits.toString()).doesNotContain("secret", folder.toString());
  }

  @Test
  void traits_unzippedSpringBoot_nameItsStartClass() throws IOException {
    write("app/" + MANIFEST, "Start-Class: shop.Main\r\n");
    String path = "-Djava.class.path=DIR/app";
    String launcher = "-Dsun.java.command=org.springframework.boot.loader.launch.JarLauncher";

    assertThat(launched(path, launcher).traits()).containsEntry("main class", "shop.Main");
    assertThat(launched(path, "-Dsun.java.command=shop.Worker").traits())
        .containsEntry("main class", "shop.Worker");
  }

  /** Stored pins and revocations name a release by its code, as 160ad050 has told that. */
  @Test
  void orderOfBootsLibraries_makesAnotherBuildOfTheSameCode() throws IOException {
    String boot = "Start-Class: shop.Main\n";
    jar("ab.jar", MANIFEST, boot, "A.class", "one", "lib/a.jar", "PK", "lib/b.jar", "PK");
    jar("ba.jar", MANIFEST, boot, "A.class", "one", "lib/b.jar", "PK", "lib/a.jar", "PK");
    jar("plain.jar", "A.class", "one", "lib/a.jar", "PK", "lib/b.jar", "PK");
    assertOneCodeInTwoBuilds(
        launched("-Djava.class.path=DIR/ab.jar"),
        launched("-Djava.class.path=DIR/ba.jar"),
        launched("-Djava.class.path=DIR/plain.jar"));

    for (String name : List.of("ab", "ba", "plain")) {
      write(name + "/org/springframework/boot/loader/Launcher.class", "one");
    }
    write("ab/BOOT-INF/classpath.idx", "a.jar b.jar");
    write("ba/BOOT-INF/classpath.idx", "b.jar a.jar");
    String launcher = "-Dsun.java.command=org.springframework.boot.loader.Launcher";
    assertOneCodeInTwoBuilds(
        launched("-Djava.class.path=DIR/ab", launcher),
        launched("-Djava.class.path=DIR/ba", launcher),
        launched("-Djava.class.path=DIR/plain", launcher));
  }

  private static void assertOneCodeInTwoBuilds(
      Fingerprint one, Fingerprint other, Fingerprint plain) {
    assertThat(one.get()).isNotEqualTo(other.get());
    assertThat(List.of(one.traits().get("code"), other.traits().get("code")))
        .containsOnly(plain.traits().get("code"));
  }

  private static String edited(String file, String pattern, String replacement) throws IOException {
    String bytes = Files.readString(Path.of(file), ISO_8859_1);
    Files.writeString(Path.of(file), bytes.replaceAll(pattern, replacement), ISO_8859_1);
    return file;
  }

  private static List<File> files(String paths) {
    return new ArrayList<>(Stream.of(paths.split(" ")).map(File::new).toList());
  }
}
