package fleetwarm.lab.jvm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import fleetwarm.lab.instance.Sandbox;
import fleetwarm.lab.instance.Sandbox.Result;
import fleetwarm.lab.instance.Sandbox.Running;
import fleetwarm.sharing.cli.ExplainSocket;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A JVM that runs the {@code Driver}. Methods are named as in "Prices.total", and take one int.
 * Which code a method runs is read from HotSpot's own log, so it does not rest on our statistics.
 */
final class Jvm {
  static final String STATS = "stats.json";
  private static final String LOG = "compiles.log";

  /** Enough for an instance to want a method's code, and too few for C1 to compile it. */
  static final int IN_USE = 20;

  /** A seeder's last round, on a machine with two busy cores. */
  private static final long EXIT_LIMIT_S = 600;

  private final Running running;
  private final Path folder;
  private final StringBuilder input = new StringBuilder();
  private int answers;

  Jvm(Running running, Path folder) {
    this.running = running;
    this.folder = folder;
  }

  static List<String> flags(Path folder) {
    return List.of(
        "-Xlog:jit+compilation=debug,nmethod+install:file="
            + folder.resolve(LOG)
            + ":none:filecount=0",
        "-XX:ErrorFile=" + folder.resolve("crash.log"),
        "-XX:-CreateCoredumpOnCrash",
        "-XX:-OmitStackTraceInFastThrow");
  }

  Running running() {
    return running;
  }

  /** All that has been sent to it. */
  String input() {
    return input.toString();
  }

  /** Calls a method with 0 to {@code times - 1}. Returns the last result, " #" and a digest. */
  String call(String method, int times) throws Exception {
    String line = method + " " + times + "\n";
    input.append(line);
    running.send(line);
    int index = answers++;
    Sandbox.await(() -> !running.process().isAlive() || lines().size() > index);
    assertThat(lines()).as("answers; %s", running.err()).hasSizeGreaterThan(index);
    return lines().get(index);
  }

  /** The same, and expects the method to have cached code before the calls and after them. */
  String callCached(String method, int times) throws Exception {
    String before = cachedCodeOf(method);
    String answer = call(method, times);
    assertThat(cachedCodeOf(method)).as("cached code of " + method).isNotNull().isEqualTo(before);
    return answer;
  }

  /** Calls a method a few times, and waits until the VM has installed code for it. */
  void awaitCachedCode(String method) throws Exception {
    call(method, IN_USE);
    try {
      Sandbox.await(() -> runsCachedCode(method));
    } catch (AssertionError e) {
      throw new AssertionError(method + " got no code:\n" + running.err() + explain(method), e);
    }
  }

  /** Calls a method a few times, and waits until {@link #explain} says this of it. */
  String awaitExplanation(String method, String words) throws Exception {
    call(method, IN_USE);
    try {
      Sandbox.await(() -> explain(method + "(").contains(words));
    } catch (AssertionError e) {
      throw new AssertionError("no '" + words + "' in:\n" + explain(method) + running.err(), e);
    }
    return explain(method + "(");
  }

  /** What {@code fleetwarm explain --pid} would print, or "" while the JVM does not listen yet. */
  String explain(String filter) {
    var address = ExplainSocket.of(running.process().pid());
    try (var socket = SocketChannel.open(address)) {
      socket.write(UTF_8.encode(filter));
      socket.shutdownOutput();
      return new String(Channels.newInputStream(socket).readAllBytes(), UTF_8);
    } catch (IOException notYet) {
      return "";
    }
  }

  boolean runsCachedCode(String method) throws IOException {
    return cachedCodeOf(method) != null;
  }

  /** Ends its input, and waits for its exit. */
  Result end() throws Exception {
    running.process().getOutputStream().close();
    running.process().waitFor(EXIT_LIMIT_S, TimeUnit.SECONDS);
    return running.endInput();
  }

  /** After its exit. */
  JsonObject stats() throws IOException {
    return JsonParser.parseString(Files.readString(folder.resolve(STATS))).getAsJsonObject();
  }

  long stat(String key) throws IOException {
    return stats().has(key) ? stats().get(key).getAsLong() : 0;
  }

  String fingerprint() throws IOException {
    return stats().get("fingerprint").getAsString();
  }

  /**
   * The log's line on the method's code, if that came through JVMCI and has not been taken out.
   * Only such a line gives an entry point.
   */
  private String cachedCodeOf(String method) throws IOException {
    int dot = method.lastIndexOf('.');
    String dropped =
        "4       " + method.substring(0, dot) + "::" + method.substring(dot + 1) + " (";
    String install = null;
    for (String line : Files.readAllLines(folder.resolve(LOG), ISO_8859_1)) {
      if (line.startsWith("Installing method") && line.contains(") " + method + "(")) {
        install = line.contains("entry point") ? line : null;
      } else if (line.contains(dropped) && line.contains("made not entrant")) {
        install = null;
      }
    }
    return install;
  }

  private List<String> lines() throws IOException {
    String out = running.out();
    return out.substring(0, out.lastIndexOf('\n') + 1).lines().toList();
  }
}
