package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox.Result;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code prepare --aot} and {@code java --aot}. */
class AotIT {
  private static final String FROM_CACHE = "hi.Greeter source: shared objects file";
  private static Stage stage;

  @BeforeAll
  static void prepare() throws Exception {
    stage = new Stage();
    String source = "package hi;\n" + Stage.source("Greeter.java");
    stage.javac(List.of("-d", "old"), List.of("module greeter {}", source));
    stage.javac(List.of("-d", "new"), List.of("module greeter {}", Stage.otherForm(source)));
    stage.box.jar("old", "old.jar", 0);
    stage.box.jar("new", "new.jar", 0);
    Files.writeString(
        stage.box.path("manifest"), "Main-Class: hi.Greeter\nClass-Path: lib/a.jar\n");
  }

  @AfterAll
  static void close() {
    stage.close();
  }

  /** The new jar has the old one's size and time, as in an image that is built reproducibly. */
  @ParameterizedTest
  @Execution(CONCURRENT)
  @ValueSource(
      strings = {
        "-jar main.jar",
        "-cp lib/a.jar hi.Greeter",
        "-cp 'lib/*' hi.Greeter",
        "-p lib -m greeter/hi.Greeter"
      })
  void cache_isUsedUntilAJarChanges(String arguments) throws Exception {
    String folder = "cd '" + Files.createTempDirectory(stage.box.path(""), "an app") + "'\n";
    String start =
        "\"$FLEETWARM\" java --aot 'a cache' --stats stats -- -Xlog:class+load:stderr " + arguments;
    Result made =
        stage.shell(
            folder
                + """
                mkdir lib; cp ../old.jar lib/a.jar; touch -d @1000000 lib/a.jar
                "$JAVA_HOME/bin/jar" cfm main.jar ../manifest
                "$FLEETWARM" prepare --aot 'a cache' -- \
                """
                + arguments);
    assertThat(made.out()).as(made.err()).isEqualTo("a cache\n");

    Result warm = stage.shell(folder + start + "; cat stats >&2");
    assertThat(warm.out()).isEqualTo("1111 0\n");
    // With a module path, a cache holds only the JDK's classes.
    assertThat(warm.err().contains(FROM_CACHE)).isEqualTo(!arguments.startsWith("-p "));
    assertThat(warm.err()).doesNotContain("without the AOT cache", "[error]");
    assertThat(warm.err()).containsPattern("\"fingerprint\": \"(?!0{64})");

    String change = "cp ../new.jar lib/a.jar; touch -d @1000000 lib/a.jar; ";
    Result changed = stage.shell(folder + change + start);
    assertThat(changed.out()).isEqualTo("2222 0\n");
    assertThat(changed.err()).contains("it was made for other jars").doesNotContain(FROM_CACHE);
  }

  @Test
  @Execution(CONCURRENT)
  void cache_absentOrCutShortOrOfAnotherEncoding_isDoneWithout() throws Exception {
    Result result =
        stage.shell(
            """
            start() { "$FLEETWARM" java --aot short -- "$@" -cp old.jar hi.Greeter; }
            start
            "$FLEETWARM" prepare --aot short -- -cp old.jar hi.Greeter >/dev/null
            start -XX:-UseCompressedOops
            truncate -s 2000000 short/fleetwarm.aot
            start
            """);

    assertThat(result.out()).as(result.err()).isEqualTo("1111 0\n".repeat(3));
    assertThat(result.err()).contains("make it with 'fleetwarm prepare --aot'");
  }

  @Test
  @Execution(CONCURRENT)
  void prepare_serviceOrTrafficFails_leavesNoKey() throws Exception {
    Result result =
        stage.shell(
            """
            "$FLEETWARM" prepare --aot failed -- -cp old.jar hi.Absent
            "$FLEETWARM" prepare --aot failed --while 'exit 7' -- -cp old.jar hi.Greeter
            """);

    assertThat(result.status()).isEqualTo(1);
    assertThat(result.err()).contains("service ended with the status 1", "status 7");
    assertThat(stage.box.path("failed/fleetwarm.key")).doesNotExist();
  }
}
