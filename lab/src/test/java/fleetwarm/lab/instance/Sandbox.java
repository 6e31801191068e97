package fleetwarm.lab.instance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import fleetwarm.client.Address;
import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.support.Folders;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.tools.ToolProvider;

/** A folder in which a test compiles guests and starts fleetwarm, as a user would. */
public final class Sandbox implements AutoCloseable {
  public static final String LAUNCHER = System.getProperty("fleetwarm.launcher");

  /** Only tells a hang from a busy machine. A test of a promised time has its own limit. */
  private static final long LIMIT_S = 300;

  /** For an end that must not wait for anything: after a signal, or beside a useless cache. */
  public static final long PROMPT_END_S = 30;

  /** A service with a hot routine that relies on a constant and on a class that loads late. */
  static final String PRICES =
      """
      public class Prices {
        static final int FEE = Integer.getInteger("fee", 3);
        static long step(long sum, int i) { return (sum * 31 + i + FEE) % 1000003; }
        public static String handle(String request) {
          if (request.equals("late")) return Late.word();
          long sum = Long.parseLong(request);
          for (int i = 0; i < 50; i++) sum = step(sum, i);
          return "price " + sum;
        }
      }
      class Late { static String word() { return "version one"; } }
      """;

  static final String HANDLE = "Prices.handle(Ljava/lang/String;)Ljava/lang/String;";

  private final Scratch scratch = new Scratch();
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  public Sandbox() throws IOException {}

  public record Result(int status, String out, String err) {}

  /** A process whose output goes to files. */
  public record Running(Process process, Path outFile, Path errFile) {
    public Running send(String input) throws IOException {
      process.getOutputStream().write(input.getBytes(UTF_8));
      process.getOutputStream().flush();
      return this;
    }

    public String out() throws IOException {
      return new String(Files.readAllBytes(outFile), UTF_8);
    }

    public String err() throws IOException {
      return new String(Files.readAllBytes(errFile), UTF_8);
    }

    public Running awaitOut(String text) throws Exception {
      await(() -> !process.isAlive() || out().contains(text));
      assertThat(out()).as(err()).contains(text);
      return this;
    }

    /** Waits for {@code serve} to say where it listens. */
    String address() throws Exception {
      await(() -> !process.isAlive() || err().matches("(?s).*serving on \\S+\n.*"));
      var said = Pattern.compile("serving on (\\S+)").matcher(err());
      assertThat(said.find()).as(err()).isTrue();
      return said.group(1);
    }

    public Result endInput() throws Exception {
      return endInputWithin(LIMIT_S);
    }

    Result endInputWithin(long limitS) throws Exception {
      process.getOutputStream().close();
      return result(limitS);
    }

    public Result terminate() throws Exception {
      process.toHandle().destroy();
      return result(PROMPT_END_S);
    }

    private Result result(long limitS) throws Exception {
      assertThat(process.waitFor(limitS, TimeUnit.SECONDS)).as("ends: " + err()).isTrue();
      return new Result(process.exitValue(), out(), err());
    }
  }

  public static void await(Callable<Boolean> condition) throws Exception {
    long startNs = System.nanoTime();
    while (!condition.call()) {
      assertThat(System.nanoTime() - startNs).as("waiting").isLessThan(LIMIT_S * 1_000_000_000);
      Thread.sleep(25);
    }
  }

  public static int freePort() {
    return Address.parseList(Loopback.freeAddresses(1).get(0)).get(0).port();
  }

  /** Requests for {@link #PRICES}, enough to make it hot. */
  static String requests() {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < 20_000; i++) {
      lines.append(i).append('\n');
    }
    return lines.toString();
  }

  static String prices(int fee) {
    StringBuilder lines = new StringBuilder();
    for (String request : requests().split("\n")) {
      long sum = Long.parseLong(request);
      for (int i = 0; i < 50; i++) {
        sum = (sum * 31 + i + fee) % 1000003;
      }
      lines.append("price ").append(sum).append('\n');
    }
    return lines.toString();
  }

  public Path path(String name) {
    return scratch.folder().resolve(name);
  }

  /** Compiles a source file with one public class into the folder {@code name}. */
  public void compile(String name, String source) throws IOException {
    String className = source.split("public class ")[1].split(" ")[0];
    Path file = Files.writeString(path(className + ".java"), source);
    String[] options = {"--release", "17", "-encoding", "UTF-8", "-d", "" + path(name), "" + file};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, options)).isZero();
  }

  /** Packs a folder, in place if the jar exists. Odd variants are in reverse order. */
  public void jar(String folder, String jar, int variant) throws IOException {
    List<Map.Entry<String, byte[]>> files = new ArrayList<>(Folders.read(path(folder)).entrySet());
    try (var zip = new ZipOutputStream(Files.newOutputStream(path(jar)))) {
      zip.setLevel(variant);
      for (int i = 0; i < files.size(); i++) {
        var file = files.get(variant % 2 == 0 ? i : files.size() - 1 - i);
        ZipEntry entry = new ZipEntry(file.getKey());
        entry.setTime(1_000_000_000_000L + variant * 86_400_000L);
        zip.putNextEntry(entry);
        zip.write(file.getValue());
      }
    }
  }

  /** Starts a cache of one node with the default key, and returns its address. */
  public String cache(int port) throws Exception {
    start("cluster --nodes 1 --data data --port " + port).awaitOut("ready");
    return "127.0.0.1:" + port;
  }

  /** Runs {@link #PRICES} until its code is saved. Its statistics are in the file "seeder". */
  void seed(String classPath, String cache) throws Exception {
    String options = " --listen 127.0.0.1:0 --stats seeder --cache " + cache;
    Running seeder = start("serve -cp " + classPath + options + " Prices");
    String address = seeder.address();
    String[] inspect = {"inspect -cp", classPath, "--cache", cache, HANDLE};
    await(
        () -> {
          curl(address + "/handle?[1-500]", "-d", "0");
          return metric(address, "published_saved") > 0
              && run(String.join(" ", inspect)).status() == 0;
        });
    seeder.terminate();
  }

  /** Expects a new instance of {@link #PRICES} to answer rightly, on code from the cache. */
  void awaitCachedCode(String address) throws Exception {
    await(() -> metric(address, "entries_received") > 0);
    String expected = prices(3).lines().findFirst().orElseThrow();
    await(
        () -> {
          assertThat(curl(address + "/handle", "-d", "0")).isEqualTo(expected);
          return metric(address, "installed_from_cache") > 0;
        });
  }

  public Result run(String words) throws Exception {
    return start(words).endInput();
  }

  /** Starts fleetwarm with arguments that are split at spaces. */
  public Running start(String words) throws IOException {
    List<String> command = new ArrayList<>(List.of(LAUNCHER));
    command.addAll(words.isEmpty() ? List.of() : List.of(words.split(" ")));
    return start(Map.of(), command);
  }

  public Running start(Map<String, String> environment, List<String> command) throws IOException {
    Path out = scratch.newFile(".out");
    Path err = scratch.newFile(".err");
    ProcessBuilder builder = new ProcessBuilder(command).directory(scratch.folder().toFile());
    builder.environment().keySet().removeIf(name -> name.matches("FLEETWARM_.*|.*JAVA.*_OPTIONS"));
    builder.environment().put("XDG_CONFIG_HOME", path("config").toString());
    builder.environment().putAll(environment);
    Process process =
        scratch.start(builder.redirectOutput(out.toFile()).redirectError(err.toFile()));
    processes.add(process);
    return new Running(process, out, err);
  }

  String curl(String url, String... options) throws Exception {
    List<String> command = new ArrayList<>(List.of("curl", "-fsS", "--noproxy", "*", url));
    command.addAll(List.of(options));
    Result result = start(Map.of(), command).endInput();
    assertThat(result.status()).as(result.err()).isZero();
    return result.out();
  }

  /** Reads a statistic from a serving instance's metrics. */
  double metric(String address, String key) throws Exception {
    String metrics = curl(address + "/metrics");
    var sample =
        Pattern.compile("(?m)^fleetwarm_instance_" + key + "(?:_total)? (.*)").matcher(metrics);
    assertThat(sample.find()).as(key + " in " + metrics).isTrue();
    return Double.parseDouble(sample.group(1));
  }

  JsonObject stats(String name) throws IOException {
    return JsonParser.parseString(Files.readString(path(name))).getAsJsonObject();
  }

  long stat(String name, String key) throws IOException {
    return stats(name).get(key).getAsLong();
  }

  @Override
  public void close() {
    for (Process process : processes) {
      // The number of one that has ended may be a stranger's by now, with children of its own.
      List<ProcessHandle> children = process.isAlive() ? process.descendants().toList() : List.of();
      process.destroyForcibly();
      children.forEach(ProcessHandle::destroyForcibly);
    }
    scratch.close();
  }
}
