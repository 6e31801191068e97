package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With whatever options and runtime plain java runs a service, the launcher does too. */
class JvmOptionsIT {
  private static Stage stage;

  @BeforeAll
  static void prepare() throws Exception {
    stage = new Stage();
    stage.javac(
        List.of("--release", "17", "-d", "greeter"),
        List.of("module greeter {}", "package hi;\n" + Stage.source("Greeter.java")));
    Result made =
        stage.shell(
            """
            set -e
            "$JAVA_HOME/bin/jar" cfe app.jar hi.Greeter -C greeter .
            java -XX:AOTCacheOutput=app.aot -jar app.jar
            java -XX:ArchiveClassesAtExit=app.jsa -jar app.jar
            java -XX:ArchiveClassesAtExit=module.jsa -p app.jar -m greeter
            printf -- '# Saved on Windows\\r\\n-p app.jar\\r\\n"-m" greeter' >module.args
            printf -- '-XX:ArchiveClassesAtExit=new.jsa\\r\\n' >dump.args
            echo "-XX:VMOptionsFile=dump.args" >outer.args
            """);
    assertThat(made.status()).as(made.err()).isZero();
  }

  @AfterAll
  static void close() {
    stage.close();
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(
      strings = {
        "JAVA -jar app.jar -m -version -XX:ArchiveClassesAtExit=x",
        "JAVA -p app.jar -m greeter",
        "JAVA --module-path=app.jar --module=greeter",
        "JAVA --add-opens java.base/java.lang=greeter -p app.jar -m greeter",
        "JAVA @module.args",
        "JAVA --limit-modules java.base,java.instrument -jar app.jar",
        "JAVA --limit-modules java.base -jar app.jar",
        "JDK_JAVA_OPTIONS='--limit-modules=java.base' JAVA -jar app.jar",
        "JAVA -Xlog:disable '-Djava.system.class.loader=hi.Greeter$Loader' -jar app.jar",
        "JAVA -Xss256k -ea -esa -jar app.jar",
        "JDK_JAVA_OPTIONS='--limit-modules=java.instrument' JAVA -jar app.jar",
        "JAVA_TOOL_OPTIONS=-XX:+UnlockExperimentalVMOptions JAVA -XX:G1NewSizePercent=30 -jar app.jar",
        "JAVA_TOOL_OPTIONS=-XX:+UnlockDiagnosticVMOptions JAVA -XX:+DebugNonSafepoints -jar app.jar"
      })
  void ordinaryOptions_startWithTheAgent(String command) throws Exception {
    expectAgent(command);
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(
      strings = {
        "JAVA -XX:AOTCache=app.aot -jar app.jar",
        "JAVA -XX:AOTMode=on -XX:AOTCache=app.aot -jar app.jar",
        "JAVA -Xshare:on -XX:SharedArchiveFile=app.jsa -jar app.jar",
        "JAVA -Xlog:disable -Xshare:on -XX:SharedArchiveFile=module.jsa -p app.jar -m greeter",
        "JAVA -Djvmci.Stray=1 -jar app.jar"
      })
  void archivesOfPlainJava_workBesideTheAgent(String command) throws Exception {
    expectAgent(command);
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({
    "JAVA -XX:ArchiveClassesAtExit=$$.$N.jsa -jar app.jar, may write an archive",
    "JAVA -XX:+AutoCreateSharedArchive -XX:SharedArchiveFile=$$.$N.jsa -jar app.jar, archive",
    "JAVA -XX:+RecordDynamicDumpInfo -jar app.jar, may write an archive",
    "JAVA @outer.args -jar app.jar, may write an archive",
    "JDK_JAVA_OPTIONS=--disable-@files JAVA -jar app.jar, --disable-@files"
  })
  void optionsThatForbidAnAgent_startWithout(String command, String words) throws Exception {
    String err = expectSameAsPlain(command.replace("JAVA ", "JAVA -Xlog:disable "), "");

    assertThat(err).containsOnlyOnce("fleetwarm: running as plain java").contains(words);
  }

  @Test
  @Execution(CONCURRENT)
  void trimmedRuntime_alsoBehindAShim_startsWithTheAgent() throws Exception {
    stage.shell(
        """
        "$JAVA_HOME/bin/jlink" --add-modules java.base --output trimmed
        mkdir -p shim/bin
        printf '#!/bin/sh\\nexec trimmed/bin/java "$@"\\n' >shim/bin/java
        chmod +x shim/bin/java
        """);

    for (String home : List.of("trimmed", "shim")) {
      expectAgent("JAVA_HOME=" + home + " JAVA -jar app.jar");
    }
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(
      strings = {
        "PATH=\"$HOME/bin:$PATH\"; unset JAVA_HOME; java",
        "export FLEETWARM_JAVA_HOME=\"$JAVA_HOME\" JAVA_HOME=\"$HOME\"; \"$JAVA_HOME/bin/java\""
      })
  void standInForJava_startsAnUnchangedCommandWithTheAgent(String way) throws Exception {
    Result result =
        stage.shell(
            "HOME=${FLEETWARM%/*}; export FLEETWARM_OPTIONS=\"--stats $$.json\"; "
                + way
                + " -jar app.jar; cat $$.json >&2");

    assertThat(result.out()).isEqualTo("1111 0\n");
    assertThat(result.err()).containsPattern("\"fingerprint\": \"(?!0{64})");
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({"a=b, a path with '='", "caf\\303\\251, UTF-8 locale"})
  void installedWhereTheJvmFindsNoAgent_startsWithout(String folder, String words)
      throws Exception {
    String install =
        """
        home=$PWD/$N$(printf 'FOLDER'); mkdir -p "$home/lib"
        (cd "${FLEETWARM%/*}"; cp -r fleetwarm conf "$home"; cp -r lib/hotspot "$home/lib")
        FLEETWARM=$home/fleetwarm
        LC_ALL=C JAVA -jar app.jar
        """;

    assertThat(expectSameAsPlain(install.replace("FOLDER", folder), "")).contains(words);
  }

  @Test
  @Execution(CONCURRENT)
  void agentJarOfAnEarlierRecipe_saysToRemoveIt() throws Exception {
    String variable = "JAVA_TOOL_OPTIONS=\"'-javaagent:${FLEETWARM%/*}/lib/hotspot/agent.jar'\"";
    Result result = stage.shell(variable + " \"$FLEETWARM\" java -- -jar app.jar");

    assertThat(result.out()).isEqualTo("1111 0\n");
    assertThat(result.err()).contains("agent.jar no longer does anything");
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(strings = {"java --aot aot", "prepare --aot=aot", "prepare --fetch"})
  void optionsOfTheRemovedAotCache_nameTheJdksOwn(String command) throws Exception {
    Result result = stage.shell("\"$FLEETWARM\" " + command + " -- -jar app.jar");

    assertThat(result.status()).isEqualTo(2);
    assertThat(result.err()).contains("is gone", "-XX:AOTCache=FILE");
  }

  @Test
  @Execution(CONCURRENT)
  void version_needsNoJdk() throws Exception {
    assertThat(stage.shell("JAVA_HOME=/nowhere \"$FLEETWARM\" --version").out())
        .matches("fleetwarm [0-9]+\\.[0-9]+\\S*\n");
  }

  private static void expectAgent(String command) throws Exception {
    Path stats = Files.createTempFile(stage.box.path(""), "stats", "");

    assertThat(expectSameAsPlain(command, "--stats '" + stats + "'"))
        .doesNotContain("plain java", "no more shared code");
    assertThat(stats).content().containsPattern("\"fingerprint\": \"(?!0{64})");
  }

  /** Returns what the launcher's run wrote to standard error. */
  private static String expectSameAsPlain(String command, String options) throws Exception {
    String script = command.replace("JAVA ", "start ");
    Result plain = stage.shell("N=1; start() { \"$JAVA_HOME/bin/java\" \"$@\"; }; " + script);
    Result ours =
        stage.shell("N=2; start() { \"$FLEETWARM\" java " + options + " -- \"$@\"; }; " + script);
    assertThat(plain.out()).as(plain.err()).startsWith("1111 ");
    assertThat(ours.out()).as(ours.err()).isEqualTo(plain.out());
    assertThat(ours.status()).as(ours.err()).isZero();
    return ours.err();
  }
}
