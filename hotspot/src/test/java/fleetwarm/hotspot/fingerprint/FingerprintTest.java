package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Hash;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The part that files and options have in it. The lab's tests cover the JVM's. */
class FingerprintTest {
  private static final String MANIFEST = "META-INF/MANIFEST.MF";

  @TempDir Path folder;
  private long startedAtMs = Long.MAX_VALUE;
  private boolean seeds = true;

  @Test
  void jar_countsByItsCodeAlone() throws IOException {
    Hash build = of(jar("a.jar", "A.class", "one", "lib/b.jar", "two", "app.yaml", "three"));

    assertThat(of(jar("b c.jar", "lib/b.jar", "two", "META-INF/", "", "A.class", "one", "x", "")))
        .isEqualTo(build);
    assertThat(of(jar("a.jar", "A.class", "onf", "lib/b.jar", "two"))).isNotEqualTo(build);
    assertThat(of(jar("a.jar", "A.class", "one", "lib/b.jar", "twp"))).isNotEqualTo(build);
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

  @ParameterizedTest
  @CsvSource({
    "-Dcatalina.base=DIR, conf/catalina.properties, 'shared.loader=\"${catalina.base}/more/*.jar\"'",
    "-Dloader.home=DIR -Dsun.java.command=boot.PropertiesLauncher, loader.properties, loader.path=more"
  })
  void codeThatALaunchersSettingsName_counts(String options, String file, String setting)
      throws IOException {
    Files.createDirectory(folder.resolve("conf"));
    Files.writeString(folder.resolve(file), setting);
    jar("more/a.jar", "A.class", "one");
    Hash build = launched(options.split(" ")).get();

    jar("more/a.jar", "A.class", "two");

    assertThat(launched(options.split(" ")).get()).isNotEqualTo(build);
  }

  @ParameterizedTest
  @ValueSource(strings = {"my main", "Other.java"})
  void sourcesThatJavaCompiles_count(String changed) throws IOException {
    String command =
        "-Dsun.java.command=jdk.compiler/com.sun.tools.javac.launcher.SourceLauncher DIR/my main a";
    Files.writeString(folder.resolve("my main"), "one");
    Files.writeString(folder.resolve("Other.java"), "one");
    Hash build = launched(command).get();

    Files.writeString(folder.resolve(changed), "two");

    assertThat(launched(command).get()).isNotEqualTo(build);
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
  void classesOfAFolder_countOnlyInPlacesThatTheyAreLoadedFrom() throws IOException {
    write("a/shop/A.class", "shop/A one");
    assertThat(of(folder + "/a")).isEqualTo(of(jar("a.jar", "shop/A.class", "shop/A one")));
    write("a/past/A.class", "shop/A two");
    write("b/shop/A.class", "shop/A one");
    write("b/v1/shop/A.class", "shop/A two");
    write("c/shop/A.class", "shop/A two");
    write("c/past/A.class", "shop/A one");

    assertThat(of(folder + "/a")).isEqualTo(of(folder + "/b")).isNotEqualTo(of(folder + "/c"));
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
    "'-Dloader.path=absent, DIR/plugins', plugins/a.jar",
    "-Dcatalina.base=DIR, webapps/ROOT.war",
    "-Dcatalina.base=DIR, webapps/shop.v2/WEB-INF/lib/a.jar",
    "-Dcatalina.home=DIR, lib/a.jar",
    "-Djetty.base=DIR, webapps/a.war",
    "-Djetty.home=DIR, lib/a.jar",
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
  void sameJar_asAModule_isAnotherBuild() throws IOException {
    String jar = jar("a.jar", "A.class", "one");

    assertThat(launched("-Djdk.module.path=" + jar).get()).isNotEqualTo(of(jar));
  }

  @Test
  void webArchive_countsTheSameWhileItIsUnpacked() throws Exception {
    jar("webapps/shop.war", "WEB-INF/lib/a.jar", "one");
    Hash build = launched("-Dcatalina.base=DIR").get();
    startNow();

    Files.createDirectories(folder.resolve("webapps/shop"));
    assertThat(launched("-Dcatalina.base=DIR").get()).isEqualTo(build);
    jar("webapps/shop/WEB-INF/lib/a.jar", "A.class", "one");

    assertThat(launched("-Dcatalina.base=DIR").get()).isEqualTo(build);
  }

  @Test
  void folderBesideAWebArchive_countsByHowItDiffers() throws IOException {
    jar("webapps/shop.war", "A.class", "one", "B.class", "two", "x.glass", "", "c.zip", "three");
    Hash build = launched("-Dcatalina.base=DIR").get();
    write("webapps/shop/A.class", "one");
    write("webapps/shop/c.zip", "three");
    Hash lacking = launched("-Dcatalina.base=DIR").get();
    write("webapps/shop/B.class", "other");
    Hash patched = launched("-Dcatalina.base=DIR").get();

    write("webapps/shop/B.class", "two");

    assertThat(launched("-Dcatalina.base=DIR").get()).isEqualTo(build);
    assertThat(List.of(build, lacking, patched)).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "conf/Catalina/localhost/a#b.xml, a#b, '<Context docBase=\"${catalina.base}/shop.war\"/>'",
    "conf/server.xml, ROOT, '<Context path=\"\" docBase = \"../shop.war\"/><!-- <Context docBase=\"x\"/> -->'"
  })
  void webArchiveOfAContext_countsUnpackedOrNot(String file, String name, String context)
      throws IOException {
    write(file, context);
    Files.createDirectory(folder.resolve("webapps"));
    jar("shop.war", "A.class", "one");
    Hash other = launched("-Dcatalina.base=DIR").get();
    jar("shop.war", "A.class", "two");
    Hash build = launched("-Dcatalina.base=DIR").get();

    write("webapps/" + name + "/A.class", "two");

    assertThat(launched("-Dcatalina.base=DIR").get()).isEqualTo(build).isNotEqualTo(other);
  }

  @Test
  void webArchivesOfTwoHosts_countUnpackedOrNot() throws IOException {
    write("conf/server.xml", "<Host name='a' appBase='one'></Host><Host name='B' appBase='two'>");
    write("conf/Catalina/a/ROOT.xml", "<Context docBase='../a.war'/>");
    write("conf/Catalina/b/ROOT.xml", "<Context docBase='../b'/>");
    Files.createDirectory(folder.resolve("one"));
    Files.createDirectory(folder.resolve("two"));
    List<Hash> builds = new ArrayList<>();
    for (String war : List.of("a.war", "b.war")) {
      builds.add(launched("-Dcatalina.base=DIR").get());
      jar(war, "A.class", war);
    }
    Hash build = launched("-Dcatalina.base=DIR").get();

    write("one/ROOT/A.class", "a.war");
    write("two/ROOT/A.class", "b.war");

    assertThat(launched("-Dcatalina.base=DIR").get()).isEqualTo(build).isNotIn(builds);
    assertThat(builds).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-Dloader.path=jar:file:DIR/my%20lib/a.jar!/",
        "-Dloader.path=${absent:DIR/my lib}/*",
        "-Dloader.config.name=absent,other",
        "-Dloader.config.location=classpath:/other.properties"
      })
  void loaderPath_inRarerForms_counts(String option) throws IOException {
    String app = jar("app.jar", "other.properties", "loader.path=" + folder + "/my lib");
    String[] options = {
      "-Djava.class.path=" + app, "-Dsun.java.command=a.PropertiesLauncher", option
    };
    jar("my lib/a.jar", "A.class", "one");
    Hash build = launched(options).get();

    jar("my lib/a.jar", "A.class", "two");

    assertThat(launched(options).get()).isNotEqualTo(build);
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
  void archivesOfATree_countInTheOrderOfTheirNames() throws IOException {
    for (int i = 0; i < 10; i++) {
      jar("one/" + i + ".jar", "A.class", "class " + i);
      jar("two/lib/v" + (9 - i) + ".JAR", "A.class", "class " + (9 - i));
      jar("three/" + i + ".jar", "A.class", "class " + (9 - i));
    }

    assertThat(launched("--code=DIR/one").get())
        .isEqualTo(launched("--code=DIR/two").get())
        .isNotEqualTo(launched("--code=DIR/three").get());
  }

  @Test
  void unpackedApplications_withTheirNamesSwapped_areAnotherBuild() throws IOException {
    write("webapps/a/WEB-INF/classes/A.class", "one");
    write("webapps/b/WEB-INF/classes/A.class", "two");
    Hash build = launched("-Dcatalina.base=DIR").get();

    write("webapps/a/WEB-INF/classes/A.class", "two");
    write("webapps/b/WEB-INF/classes/A.class", "one");

    assertThat(launched("-Dcatalina.base=DIR").get()).isNotEqualTo(build);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "conf/context.xml",
        "conf/Catalina/localhost/context.xml.default",
        "webapps/shop/META-INF/context.xml"
      })
  void resourcesOfAContext_count(String file) throws IOException {
    write(file, "<PreResources base='${catalina.base}/more' webAppMount='/WEB-INF/lib'/>");
    jar("more/a.jar", "A.class", "one");
    Hash build = launched("-Dcatalina.base=DIR").get();

    jar("more/a.jar", "A.class", "two");

    assertThat(launched("-Dcatalina.base=DIR").get()).isNotEqualTo(build);
  }

  @ParameterizedTest
  @CsvSource({
    "conf/server.xml, <Host workDir='more/w'>, more/w/ROOT",
    "conf/server.xml, <Host workDir='webapps'>, webapps/ROOT",
    "conf/server.xml, <Context path='' workDir='${catalina.base}/more'/>, more",
    "conf/Catalina/localhost/shop.xml, <Context workDir='more/w'/>, more/w",
    "conf/Catalina/localhost/context.xml.default, <Context workDir='more/w'/>, more/w",
    "webapps/shop/META-INF/context.xml, <Context workDir='webapps/shop/w'/>, webapps/shop/w",
    "conf/catalina.properties, common.loader=${catalina.base}, work/Catalina/localhost/ROOT",
    "conf/web.xml, <param-name>scratchdir</param-name><param-value>DIR/more</param-value>, more",
    "webapps/a/WEB-INF/web.xml, scratchdir </param-name> <param-value> DIR/more </, more"
  })
  void compiledPages_doNotCountButAllBesideThemDoes(String file, String setting, String work)
      throws IOException {
    write(
        "conf/context.xml", "<PreResources base='${catalina.base}/more' webAppMount='/WEB-INF'/>");
    write(file, setting.replace("DIR", folder.toString()));
    List<Hash> builds = new ArrayList<>(List.of(launched("-Dcatalina.base=DIR").get()));

    write(work + "/org/apache/jsp/a_jsp.class", "secret");

    Fingerprint restarted = launched("-Dcatalina.base=DIR");
    assertThat(restarted.get()).isEqualTo(builds.getFirst());
    assertThat(
            restarted.coverage().hasClass("org/apache/jsp/a_jsp.class", "secret".getBytes(UTF_8)))
        .isFalse();
    for (String code : List.of("/org/apache/A.class", "/WEB-INF/classes/org/apache/jsp/B.class")) {
      write(work + code, code);
      builds.add(launched("-Dcatalina.base=DIR").get());
    }
    assertThat(builds).doesNotHaveDuplicates();
  }

  @Test
  void compiledPages_thatTheOperatorNames_count() throws IOException {
    Hash build = launched("-Dcatalina.base=DIR", "--code=DIR").get();

    write("work/Catalina/localhost/ROOT/org/apache/jsp/a_jsp.class", "one");

    assertThat(launched("-Dcatalina.base=DIR", "--code=DIR").get()).isNotEqualTo(build);
  }

  @Test
  void linkOfAContext_swappedSinceTheStart_isNoticed() throws Exception {
    write("conf/server.xml", "<Context path='' docBase='${catalina.base}/current'/>");
    write("v2/WEB-INF/classes/A.class", "two");
    startNow();

    Files.createSymbolicLink(folder.resolve("current"), folder.resolve("v2"));

    assertThat(launched("-Dcatalina.base=DIR").hasChanged()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.rar", "a.sar", "a.ear", "lib/a.zip", "a.JAR", "a.Zip"})
  void archiveInAnArchive_counts(String inner) throws IOException {
    assertThat(of(jar("a.ear", inner, "one"))).isNotEqualTo(of(jar("b.ear", inner, "two")));
  }

  @Test
  void sourcesInOtherPackages_count() throws IOException {
    String command =
        "-Dsun.java.command=jdk.compiler/com.sun.tools.javac.launcher.SourceLauncher DIR/a/b/./M.java";
    write("a/b/M.java", "// a; b.c\n/* d.e; */ package a /* . */\n.b;");
    write("c/Other.java", "one");
    Hash build = launched(command).get();

    write("c/Other.java", "two");

    assertThat(launched(command).get()).isNotEqualTo(build);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "// a\rpackage a.b;",
        "\\uu0070ackage a\\u002eb;",
        "// \\\\u000a;\n// \\u000apackage a.b;"
      })
  void sourcesInOtherPackages_behindRareSpellings_count(String declaration) throws IOException {
    String command =
        "-Dsun.java.command=jdk.compiler/com.sun.tools.javac.launcher.SourceLauncher DIR/a/b/M.java";
    write("a/b/M.java", declaration);
    write("c/Other.java", "one");
    Hash build = launched(command).get();

    write("c/Other.java", "two");

    assertThat(launched(command).get()).isNotEqualTo(build);
  }

  @Test
  void compiledPages_inANamedTreeThatCountsAnyway_count() throws IOException {
    write("conf/server.xml", "<Host workDir='webapps'>");
    write("webapps/ROOT/org/apache/jsp/a_jsp.class", "one");
    Hash build = launched("-Dcatalina.base=DIR", "--code=DIR/webapps").get();

    write("webapps/ROOT/org/apache/jsp/a_jsp.class", "two");

    assertThat(launched("-Dcatalina.base=DIR", "--code=DIR/webapps").get()).isNotEqualTo(build);
  }

  @Test
  void tomcatsOwnProperties_fillInItsSettings() throws IOException {
    write("conf/catalina.properties", "shop=${all}/shop\nall=${catalina.base}\nloop=${loop}");
    write("conf/server.xml", "<Context path='' docBase='${shop}' workDir='${loop}'/>");
    write("shop/WEB-INF/classes/A.class", "one");
    Hash build = launched("-Dcatalina.base=DIR", "-Dshop=absent").get();

    write("shop/WEB-INF/classes/A.class", "two");

    assertThat(launched("-Dcatalina.base=DIR", "-Dshop=absent").get()).isNotEqualTo(build);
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

  private static List<File> files(String paths) {
    return new ArrayList<>(Stream.of(paths.split(" ")).map(File::new).toList());
  }

  private Hash of(String classPath) {
    return launched("-Djava.class.path=" + classPath).get();
  }

  private Fingerprint launched(String... options) {
    Properties properties = new Properties();
    List<String> arguments = new ArrayList<>();
    List<File> named = new ArrayList<>();
    for (String option : options) {
      String[] halves = option.replace("DIR", folder.toString()).split("=", 2);
      if (option.startsWith("-D")) {
        properties.setProperty(halves[0].substring(2), halves[1]);
      } else if (option.startsWith("--code")) {
        named.add(new File(halves[1]));
      } else {
        arguments.add(String.join("=", halves));
      }
    }
    Launch launch = new Launch(properties, variable -> "", arguments, named, startedAtMs);
    return new Fingerprint(launch, new File("absent.jar"), Map.of("collector", "G1"), seeds);
  }

  /** The kernel's clock for files is up to a tick behind. */
  private void startNow() throws InterruptedException {
    Thread.sleep(50);
    startedAtMs = System.currentTimeMillis();
    Thread.sleep(50);
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), text);
  }

  /** Takes names and contents in turn. */
  private String jar(String name, String... files) throws IOException {
    Path jar = folder.resolve(name);
    Files.createDirectories(jar.getParent());
    try (var zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(jar)))) {
      for (int i = 0; i < files.length; i += 2) {
        zip.putNextEntry(new ZipEntry(files[i]));
        zip.write(files[i + 1].getBytes(UTF_8));
      }
    }
    return jar.toString();
  }
}
