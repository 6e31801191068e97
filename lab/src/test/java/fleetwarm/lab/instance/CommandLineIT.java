package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox.Result;
import fleetwarm.lab.instance.Sandbox.Running;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommandLineIT {
  private static final String ECHO =
      """
      public class Echo {
        public static void main(String[] args) throws Exception {
          for (String arg : args) System.out.println(handle(arg));
        }
        public static String handle(String request) throws Exception {
          switch (request) {
            case "throw": throw new IllegalStateException("as asked");
            case "throw lines": throw new IllegalStateException("a\\nb");
            case "mimic": return "! java.lang.Error";
            case "null": return null;
            case "exit": System.out.print("bye"); System.exit(7); return "";
            case "spin": System.out.println("spinning"); while (true) {}
            case "warn": System.err.println("warning"); return "warned";
            case "plugin": return Class.forName("Extra").getName();
            case "settings": return System.getProperty("a") + "|" + System.getenv("SETTING");
            case "big":
              long[][] blocks = new long[50][];
              for (int i = 0; i < blocks.length; i++) blocks[i] = new long[1 << 20];
              return "held " + blocks.length;
            default: return "[" + request + "]";
          }
        }
      }
      """;

  @AutoClose private static Sandbox box;

  @BeforeAll
  static void compile() throws IOException {
    box = new Sandbox();
    box.compile("classes", ECHO);
  }

  @Test
  void run_throughLinkFromElsewhere_passesArgumentsAndSettings() throws Exception {
    Path link = Files.createSymbolicLink(box.path("a link"), Path.of(Sandbox.LAUNCHER));
    var command =
        List.of(
            "" + link, "run", "-cp", "classes", "-Da=b = c", "Echo", "--help", "* x", "settings");
    assertThat(box.start(Map.of("SETTING", "on"), command).endInput())
        .isEqualTo(new Result(0, "[--help]\n[* x]\nb = c|on\n", ""));
  }

  @Test
  void run_afterBuild_startsFromTheClassDataArchive() throws Exception {
    var logging = Map.of("FLEETWARM_JAVA_OPTS", "-Xlog:class+load:stderr");
    var command = List.of(Sandbox.LAUNCHER, "run", "-cp", "classes", "Echo");
    assertThat(box.start(logging, command).endInput().err())
        .contains("fleetwarm.runtime.Guest source: shared objects file");
  }

  @Test
  void run_guestEnds_statusIsAsUnderJava() throws Exception {
    assertThat(box.run("run -cp classes Echo exit")).isEqualTo(new Result(7, "bye", ""));
    Result thrown = box.run("run -cp classes Echo a throw");
    assertThat(thrown.status()).isEqualTo(1);
    assertThat(thrown.out()).isEqualTo("[a]\n");
    assertThat(thrown.err()).contains("java.lang.IllegalStateException: as asked");
  }

  @Test
  void run_guestNeedsBigHeap_getsIt() throws Exception {
    assertThat(box.run("run -cp classes Echo big")).isEqualTo(new Result(0, "held 50\n", ""));
  }

  @Test
  void run_bothStreamsToOneFile_keepsTheirOrder() throws Exception {
    String script = "\"$0\" run -cp classes Echo a warn 2>&1";
    Running shell = box.start(Map.of(), List.of("sh", "-c", script, Sandbox.LAUNCHER));
    assertThat(shell.endInput().out()).isEqualTo("[a]\nwarning\nwarned\n");
  }

  @Test
  void replay_linesAsPeopleSaveThem_answersEachWithoutWaitingForMore() throws Exception {
    Running replay = box.start("replay -cp classes --interpret-only --stats=replay.json Echo");
    replay.send("é\r").awaitOut("[é]\n").send("\nthrow\r\n\nnull\nlast");
    assertThat(replay.endInput())
        .isEqualTo(new Result(0, "[é]\n! java.lang.IllegalStateException\n[]\nnull\n[last]\n", ""));
    assertThat(box.stat("replay.json", "compiled_locally")).isZero();
  }

  @Test
  void replay_pluginPutInPlaceLater_isFound() throws Exception {
    Running replay = box.start("replay -cp classes --plugin-path plugins Echo");
    replay.send("a\n").awaitOut("[a]\n");
    box.compile("plugins", "public class Extra {}");
    assertThat(replay.send("plugin\n").endInput().out()).isEqualTo("[a]\nExtra\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"run", "replay"})
  void sigterm_guestInEndlessLoop_writesStatistics(String command) throws Exception {
    boolean run = command.equals("run");
    String stats = command + "-spin.json";
    Running instance =
        box.start(command + " -cp classes --stats " + stats + " Echo" + (run ? " spin" : ""));
    Result result = instance.send("spin\n").awaitOut("spinning\n").terminate();
    assertThat(result).isEqualTo(new Result(143, "spinning\n", ""));
    assertThat(box.stats(stats).get("fingerprint").getAsString()).matches("[0-9a-f]{64}");
  }

  @Test
  void serve_curl_getsAnswersAndMetrics() throws Exception {
    Running serve = box.start("serve -cp classes --listen 127.0.0.1:0 --stats serve.json Echo");
    String address = serve.address();
    assertThat(box.curl(address + "/ready")).isEqualTo("ok\n");
    assertThat(box.curl(address + "/handle", "--data-binary", "a b&c")).isEqualTo("[a b&c]");
    assertThat(box.curl(address + "/metrics")).contains("request_seconds_count 1\n");
    assertThat(box.run("serve -cp classes Echo --listen " + address).err())
        .startsWith("fleetwarm: cannot listen on " + address);

    assertThat(serve.terminate())
        .isEqualTo(new Result(143, "", "fleetwarm: serving on " + address + "\n"));
    assertThat(box.stat("serve.json", "published_saved")).isZero();
  }

  @Test
  void serve_throwableEscapes_is500LoggedAndCounted() throws Exception {
    Running serve = box.start("serve -cp classes --listen 127.0.0.1:0 --stats failed.json Echo");
    String address = serve.address();
    String[] withStatus = {"--no-fail", "-w", " %{http_code}", "--data-binary", "throw lines"};
    assertThat(box.curl(address + "/handle", withStatus))
        .isEqualTo("! java.lang.IllegalStateException 500");
    assertThat(box.curl(address + "/handle", "-d", "mimic")).isEqualTo("! java.lang.Error");
    assertThat(box.metric(address, "requests_failed")).isEqualTo(1);

    assertThat(serve.terminate().err())
        .endsWith("\nfleetwarm: a request failed: java.lang.IllegalStateException: a\\x0ab\n");
    assertThat(box.stat("failed.json", "requests_failed")).isEqualTo(1);
  }

  @Test
  void run_cacheButNoKey_saysSoOnceAndGoesOn() throws Exception {
    var command = List.of(Sandbox.LAUNCHER, "run", "-cp", "classes", "Echo", "a");
    Result result =
        box.start(Map.of("FLEETWARM_CACHE", "127.0.0.1:" + Sandbox.freePort()), command).endInput();
    assertThat(result.status()).isZero();
    assertThat(result.out()).isEqualTo("[a]\n");
    assertThat(result.err()).contains("fleet.key").hasLineCount(1);
  }

  @Test
  void run_noKeyAndEndsBeforeItsBuildIsHashed_stillSaysSo() throws Exception {
    Files.createDirectories(box.path("padding"));
    Files.write(box.path("padding/Padding.class"), new byte[8 << 20]);
    var command = List.of(Sandbox.LAUNCHER, "run", "-cp", "classes:padding", "Echo", "a");
    var slowHash =
        Map.of(
            "FLEETWARM_CACHE", "127.0.0.1:" + Sandbox.freePort(), "FLEETWARM_JAVA_OPTS", "-Xint");
    Result result = box.start(slowHash, command).endInput();
    assertThat(result.status()).isZero();
    assertThat(result.out()).isEqualTo("[a]\n");
    assertThat(result.err()).contains("fleet.key").hasLineCount(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "fly | 2 | no command 'fly'",
        "run | 2 | name the main class",
        "run -cp | 2 | -cp needs a value",
        "run --fast Echo | 2 | run has no option --fast",
        "run --interpret-only=no Echo | 2 | --interpret-only takes no value",
        "run --cache nowhere Echo | 2 | 'nowhere' is not HOST:PORT",
        "run --stats no/such.json Echo | 2 | --stats needs a file that can be written",
        "replay Echo requests.txt | 2 | 'requests.txt' is one word too many",
        "serve Echo | 2 | serve needs --listen",
        "serve --listen 8080 Echo | 2 | --listen needs HOST:PORT",
        "prepare lib | 2 | 'lib' is one word too many",
        "run -cp gone.jar Echo | 1 | gone.jar, which does not exist",
        "run -cp Echo.java Echo | 1 | Echo.java on the class path: it is not a jar",
        "replay -cp classes Absent | 1 | Absent is not on the class path",
      })
  void anyCommand_mistake_getsOneLineThatNamesIt(String words, int status, String message)
      throws Exception {
    Result result = box.run(words);
    assertThat(result.err()).startsWith("fleetwarm: ").contains(message).hasLineCount(1);
    assertThat(result.out()).isEmpty();
    assertThat(result.status()).isEqualTo(status);
  }

  @ParameterizedTest
  @ValueSource(strings = {"run", "replay", "serve", "explain", "inspect", "prepare"})
  void help_ofCommand_hasUsageAndExample(String command) throws Exception {
    Result result = box.run(command + " --help");
    assertThat(result.status()).isZero();
    assertThat(result.out()).startsWith("Usage: fleetwarm " + command).contains("Example");
  }
}
