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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * A JVM that runs the {@code Driver}. Methods are named as in "Prices.total", and take one int.
 * Which code a method runs is read from HotSpot's own log, so it does not rest on our statistics.
 */
final class Jvm {
  static final String STATS = "stats.json";
  private static final String LOG = "compiles.log";

  /** Only the line on cached code has this. */
  private static final String ENTRY_POINT = "entry point";

  /** Enough for an instance to want a method's code, and too few for C1 to compile it. */
  static final int IN_USE = 20;

  /** Enough for method handles to take the form that they have in a seeder, and too few for C1. */
  static final int SETTLED = 150;

  /** How long a seeder may take for its next method or its exit, on two busy cores. */
  private static final long SEEDER_LIMIT_S = 120;

  private static final long SEEDER_PAUSE_MS = 50;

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
        "-XX:Tier3MinInvocationThreshold=200", // For a method with a loop too.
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
    call(method, SETTLED);
    awaitInstall(method);
  }

  /** The same without the calls. */
  void awaitInstall(String method) throws Exception {
    try {
      Sandbox.await(() -> runsCachedCode(method));
    } catch (AssertionError e) {
      throw new AssertionError(method + " got no code:\n" + running.err() + explain(method), e);
    }
  }

  /** Calls a method until this JVM's own C2 has compiled it. */
  void awaitLocalC2(String method) throws Exception {
    Sandbox.await(() -> !call(method, Guest.HOT).isEmpty() && optimizedCodeOf(method) != null);
    assertThat(hasHadCachedCode(method)).as("cached code of " + method).isFalse();
  }

  void awaitPublished(String... methods) throws Exception {
    Map<String, String> callers = new LinkedHashMap<>();
    List.of(methods).forEach(method -> callers.put(method, method));
    awaitPublished(callers);
  }

  /**
   * Has a seeder call the caller of each method again and again, until it has published the method,
   * and C2's code for it has lasted through all of these arguments.
   */
  void awaitPublished(Map<String, String> callers) throws Exception {
    List<String> left = new ArrayList<>(callers.keySet());
    for (long startNs = System.nanoTime(); !left.isEmpty(); Thread.sleep(SEEDER_PAUSE_MS)) {
      for (String method : List.copyOf(left)) {
        String before = optimizedCodeOf(method);
        boolean published = before != null && hasPublished(method);
        if (published || before == null) {
          call(callers.get(method), Guest.HOT);
        }
        if (published && before.equals(optimizedCodeOf(method))) {
          left.remove(method);
          startNs = System.nanoTime();
        } else if (running.err().contains("fleetwarm: ")
            || System.nanoTime() - startNs > TimeUnit.SECONDS.toNanos(SEEDER_LIMIT_S)) {
          List<String> reasons = left.stream().map(each -> explain(each + "(")).toList();
          throw new AssertionError(left + " not published:\n" + running.err() + reasons);
        }
      }
    }
  }

  /** Has a seeder call a method until it has published it, or refused it as this pattern says. */
  void awaitPublishedOrRefused(String method, String reason) throws Exception {
    try {
      Sandbox.await(
          () -> {
            call(method, Guest.HOT);
            return hasPublished(method)
                || explain(method + "(").matches("(?s).*(" + reason + ")\n.*");
          });
    } catch (AssertionError e) {
      throw new AssertionError(method + " was not refused so:\n" + explain(method + "("), e);
    }
  }

  /** Calls a method a few times, and waits until {@link #explain} says this of it. */
  String awaitExplanation(String method, String words) throws Exception {
    call(method, SETTLED);
    return awaitWords(method, words);
  }

  /** The same without the calls. */
  String awaitWords(String method, String words) throws Exception {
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

  /** The routines of a method's lambdas start with its name too, and have more words. */
  boolean hasPublished(String method) {
    String published =
        "(?ms).*^" + Pattern.quote(method + "(") + "\\S* in [^\n]*\n  is published.*";
    return explain(method + "(").matches(published);
  }

  /** Whether or not it has been taken out since. */
  boolean hasHadCachedCode(String method) throws IOException {
    return log().stream().anyMatch(line -> installs(line, method) && line.contains(ENTRY_POINT));
  }

  /** How often cached code has gone in, for any method. */
  long installs() throws IOException {
    return installsWith("");
  }

  /** The same for the methods of one name, in any loader. */
  long installsOf(String method) throws IOException {
    return installsWith(") " + method + "(");
  }

  private long installsWith(String text) throws IOException {
    return Files.readAllLines(folder.resolve(LOG), ISO_8859_1).stream()
        .filter(line -> line.contains(text) && line.contains("entry point"))
        .count();
  }

  boolean runsCachedCode(String method) throws IOException {
    return cachedCodeOf(method) != null;
  }

  /** Ends its input, and waits for its exit. */
  Result end() throws Exception {
    running.process().getOutputStream().close();
    running.process().waitFor(SEEDER_LIMIT_S, TimeUnit.SECONDS);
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

  private String cachedCodeOf(String method) throws IOException {
    String install = optimizedCodeOf(method);
    return install != null && install.contains(ENTRY_POINT) ? install : null;
  }

  /** The number and text of the log's line on the method's code, if that is C2's and in use. */
  private String optimizedCodeOf(String method) throws IOException {
    int dot = method.lastIndexOf('.');
    String dropped =
        "4       " + method.substring(0, dot) + "::" + method.substring(dot + 1) + " (";
    String install = null;
    List<String> log = log();
    for (int i = 0; i < log.size(); i++) {
      String line = log.get(i);
      if (installs(line, method)) {
        install = i + " " + line;
      } else if (line.contains("made not entrant") && line.contains(dropped)) {
        install = null;
      }
    }
    return install;
  }

  private static boolean installs(String line, String method) {
    return line.startsWith("Installing method (4) " + method + "(");
  }

  private List<String> log() throws IOException {
    Path file = folder.resolve(LOG);
    return Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.of();
  }

  private List<String> lines() throws IOException {
    String out = running.out();
    return out.substring(0, out.lastIndexOf('\n') + 1).lines().toList();
  }
}
