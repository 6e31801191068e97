package fleetwarm.node.cli;

import static fleetwarm.node.TestInstance.BUILD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import fleetwarm.node.LocalCluster;
import fleetwarm.node.TestInstance;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.RunLast;

class CommandsTest {
  record Result(int status, String out, String err) {}

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {"node", "cluster", "status", "await", "vouch", "retire", "pin", "unpin", "keygen"})
  void help_anyCommand_showsAnExample(String command) {
    Result result = run(command, "--help");
    assertThat(result.status()).isZero();
    assertThat(result.out()).contains("Example", "  fleetwarm " + command + " ");
  }

  @Test
  void keygen_twice_keepsTheFirstKeyPrivate() throws Exception {
    Path file = folder.resolve("new folder/fleet.key");
    assertThat(run("keygen", file.toString()).status()).isZero();
    String key = Files.readString(file);
    assertThat(run("keygen", file.toString()).err()).contains("never overwritten");
    assertThat(file).hasContent(key);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "node --listen a:1 --peers a:1 --data d | there is no fleet key",
        "node --listen a:1 --peers a:1,b:1 --data d | 1, 3, 5 or 7 members, not 2",
        "node --listen a:1 --peers a:1,b:1,b:1 --data d | listed twice",
        "node --listen 0.0.0.0:1 --peers a:1 --data d | --advertise",
        "node --listen a:1 --peers a:1 --data d --disk-quota lots | not a size",
        "cluster --nodes 4 --data d | not 4",
        "retire --cache a:1 | either a BUILD, or --unused-for or --keep-last",
        "retire --cache a:1 --keep-last -1 | cannot be negative",
        "await --cache a:1 | --name",
        "await --cache a:1 --name v1 --run= | --run is empty",
        "retire --cache a:1 --unused-for week | not a duration",
      })
  void command_badInput_namesTheCause(String line, String cause) {
    List<String> args = new ArrayList<>(List.of(line.split(" ")));
    args.addAll(List.of("--key-file", folder.resolve("missing").toString()));
    Result result = run(args.toArray(String[]::new));
    assertThat(result.status()).isNotZero();
    assertThat(result.err()).contains(cause).hasLineCount(1);
  }

  @Test
  void statusAndRetire_oneNodeDown_onlyStatusWorksUntilItIsBack() throws Exception {
    try (LocalCluster cluster = new LocalCluster(folder, 3).startAll()) {
      TestInstance.seed(cluster, "r", 3);
      cluster.stop(2);
      cluster.key.create(folder.resolve("key"));
      String cache = "--cache=" + String.join(",", cluster.names);
      String key = "--key-file=" + folder.resolve("key");
      assertThat(run("status", cache, key).out())
          .contains("ready", "refused")
          .containsPattern(BUILD + " +0 +3 ");
      assertThat(run("retire", cache, key, "--unused-for", "0s").err()).contains("every member");
      cluster.startAll();
      for (String command : List.of("retire", "pin")) {
        assertThat(run(command, cache, key, "ab".repeat(32)).err()).contains("no build is named");
      }
      assertThat(run("retire", cache, key, "--unused-for", "1h").out()).contains("no build");
      assertThat(run("retire", cache, key, "--unused-for", "0s").out()).contains("epoch is now 1");
      assertThat(run("retire", cache, key, BUILD.toString().substring(0, 8)).out())
          .contains("epoch is now 2");
      assertThat(run("pin", cache, key, BUILD.toString()).err()).contains("holds nothing");
      JsonObject json =
          JsonParser.parseString(run("status", cache, key, "--json").out()).getAsJsonObject();
      assertThat(json.get("serving").getAsBoolean()).isTrue();
      assertThat(json.getAsJsonArray("builds").get(0).getAsJsonObject().get("entries").getAsInt())
          .isZero();
      cluster.stop(1, 2);
      LocalCluster.await("status to fail", () -> run("status", cache, key).status() == 1);
      assertThat(run("retire", cache, key, BUILD.toString()).err()).contains("every member");
    }
  }

  static Result run(String... args) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int status =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            // A strategy that was made before another test's node replaced System.err undoes
            // setErr.
            .setExecutionStrategy(parsed -> new RunLast().execute(parsed))
            .execute(args);
    return new Result(status, out.toString(), err.toString());
  }
}
