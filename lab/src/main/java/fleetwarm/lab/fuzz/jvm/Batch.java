package fleetwarm.lab.fuzz.jvm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import fleetwarm.lab.fuzz.generator.Sketches;
import fleetwarm.lab.fuzz.jvm.host.Host;
import fleetwarm.lab.fuzz.jvm.host.Jolts;
import fleetwarm.lab.fuzz.program.Findings;
import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.stock.Jdk;
import fleetwarm.lab.support.Folders;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the programs of consecutive seeds, all in the same few JVMs, on a cache of their own. */
public final class Batch {
  private static final long LIMIT_MINUTES = 30;
  private static final String STATISTICS = "statistics.json";
  private static final String LOG = "messages.txt";
  private static final List<String> COUNTED =
      List.of(
          "published_saved",
          "installed_from_cache",
          "lost",
          "refused_by_vm",
          "calls_guessed",
          "profiles_inherited",
          "compiled_ahead");

  /** Where JDK 21's interpreter throws the first, its own C2 may inline what throws the second. */
  private static final Pattern STAND_IN =
      Pattern.compile(
          ".*AbstractMethodError: Receiver class .*\n.*Error: (Method .* is abstract|Conflicting default methods).*");

  private final Jdk jdk;
  private final boolean isJdk21;
  private final Setup setup;
  private final Path folder;
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<String> faults = new ArrayList<>();

  private Batch(Jdk jdk, Setup setup, Path folder) throws IOException {
    this.jdk = jdk;
    isJdk21 = jdk.is(21);
    this.setup = setup;
    this.folder = folder;
  }

  /**
   * The batch's number chooses its collector and the like. Its files are kept if it fails.
   *
   * @param between null unless the seeder is to inherit a forebear's profiles; then a shell's
   *     command to run between the two
   */
  public static Findings check(
      Jdk jdk,
      List<String> collectors,
      long number,
      long first,
      int seeds,
      @Nullable String between)
      throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("fleetwarm-fuzz-" + first + "-");
    Batch batch = new Batch(jdk, Setup.ofBatch(collectors, number), folder);
    batch.add("batches_with_" + batch.setup.surroundings().name().toLowerCase(Locale.ROOT), 1);
    List<Tenant> tenants = new ArrayList<>();
    LongStream.range(first, first + seeds).forEach(seed -> tenants.addAll(Tenant.of(seed)));
    new Inputs(folder, tenants, batch.setup, jdk).write();
    try (Scratch scratch = new Scratch()) {
      Cache cache = startCache(scratch);
      for (Role role : Role.values()) {
        if (role == Role.FOREBEAR) {
          if (between != null && batch.run(role, scratch, cache)) {
            batch.runBetween(between, number, scratch, cache);
          }
        } else if (role == Role.TRAINER) {
          if (batch.setup.surroundings().hasArchive()) {
            batch.run(role, scratch, cache);
          }
        } else if (batch.run(role, scratch, cache) && !role.isPlain()) {
          if (role != Role.STEADY_SEEDER) {
            batch.compare(role);
          }
          batch.count(role);
        }
      }
    }
    if (batch.faults.isEmpty()) {
      Folders.delete(folder);
    }
    return new Findings(batch.counts, batch.faults);
  }

  /** One at a time, or two might pick the same free port. */
  private static synchronized Cache startCache(Scratch scratch)
      throws IOException, InterruptedException {
    return Nodes.start(scratch, 1).cache();
  }

  private boolean run(Role role, Scratch scratch, Cache cache)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(jdk.java()));
    if (!role.isPlain()) {
      command = new ArrayList<>(List.of(Launcher.script(), "java"));
      command.addAll(cache.arguments());
      command.addAll(setup.options());
      command.addAll(role.seeds() ? List.of("--seed") : List.of());
      if (role == Role.FOREBEAR) {
        Path more = Files.createDirectory(folder.resolve("earlier-release"));
        Files.writeString(more.resolve("Version.class"), "1");
        command.addAll(List.of("--code", more.toString()));
      }
      command.addAll(List.of("--stats", role + "/" + STATISTICS, "--"));
    }
    command.addAll(setup.arguments(role, isJdk21));
    Files.createDirectory(file(role, ""));
    Files.write(file(role, "command.txt"), command);
    ProcessBuilder builder =
        Launcher.process(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(file(role, LOG).toFile());
    builder.environment().put("JAVA_HOME", jdk.home().toString());
    long startNs = System.nanoTime();
    Process process = scratch.start(builder);
    if (!process.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES)) {
      return fault(role, "it does not end");
    }
    for (String line : Files.readAllLines(file(role, LOG), ISO_8859_1)) {
      if (line.startsWith("fleetwarm:")) {
        fault(role, line);
      }
    }
    add(
        role.name().toLowerCase(Locale.ROOT) + "_seconds",
        (System.nanoTime() - startNs) / 1_000_000_000);
    return process.exitValue() == 0 || fault(role, "exit status " + process.exitValue());
  }

  private void runBetween(String command, long number, Scratch scratch, Cache cache)
      throws IOException, InterruptedException {
    String build = statistics(Role.FOREBEAR).get("fingerprint").getAsString();
    var shell = new ProcessBuilder("sh", "-c", command + " \"$@\"", "sh");
    shell.command().addAll(List.of(cache.addresses(), build, Host.class.getName(), "" + number));
    shell.environment().put("FLEETWARM_KEY_FILE", cache.keyFile().toString());
    scratch.run(shell);
  }

  private JsonObject statistics(Role role) throws IOException {
    return JsonParser.parseString(Files.readString(file(role, STATISTICS))).getAsJsonObject();
  }

  private void compare(Role role) throws IOException {
    Map<String, List<String>> actual = transcripts(role);
    transcripts(role.oracle())
        .forEach(
            (name, expected) ->
                compare(role, name, expected, actual.getOrDefault(name, List.of())));
  }

  private void compare(Role role, String program, List<String> expected, List<String> got) {
    int line = 0;
    int expectedLine = 0;
    while (line < got.size() || (expectedLine < expected.size() && role != Role.SEEDER)) {
      String wanted = lineOf(expected, expectedLine);
      if (wanted.equals(Host.REQUEST + Sketches.ODD)
          && setup.surroundings().hasWeaver()
          && !role.compilesNoProgram()) {
        line = nextRequest(got, line + 1);
        expectedLine = nextRequest(expected, expectedLine + 1);
      } else if (wanted.equals(lineOf(got, line))) {
        add("lines_compared", 1);
        line++;
        expectedLine++;
      } else if (isJdk21
          && !role.compilesNoProgram()
          && STAND_IN.matcher(wanted + "\n" + lineOf(got, line)).matches()) {
        add("lines_excused", 1);
        line++;
        expectedLine++;
      } else if (wanted.startsWith(Host.MISSED_BY_HOTSPOT) && !role.compilesNoProgram()) {
        add("requests_excused", 1);
        line = nextRequest(got, line);
        expectedLine = nextRequest(expected, expectedLine);
      } else {
        fault(
            role,
            "line %d of %s is '%s', not '%s'"
                .formatted(line + 1, program, lineOf(got, line), wanted));
        return;
      }
    }
  }

  private static int nextRequest(List<String> lines, int from) {
    int line = from;
    while (line < lines.size() && !lines.get(line).startsWith(Host.REQUEST)) {
      line++;
    }
    return line;
  }

  private void count(Role role) throws IOException {
    JsonObject statistics = statistics(role);
    statistics.keySet().stream()
        .filter(key -> COUNTED.contains(key) || key.startsWith("not_shared_"))
        .forEach(key -> add(key, statistics.get(key).getAsLong()));
    if (role == Role.STRAYING) {
      add("strays_installed", statistics.get("installed_from_cache").getAsLong());
      add("strays_invalidated", statistics.get("invalidated").getAsLong());
    }
    if (role.seeds() || role == Role.STRAYING) {
      return;
    }
    String kind = role.compilesNoProgram() ? "cached_only_" : "mixed_";
    for (String line : Files.readAllLines(file(role, Jolts.COUNTS))) {
      add(kind + line.split(" ")[0], Long.parseLong(line.split(" ")[1]));
    }
    if (role.compilesNoProgram()) {
      List<String> seen = Files.readAllLines(file(role, Jolts.SEEN));
      String name = role == Role.TWIN ? "twin_" : "consumer_";
      add(name + "methods_met_in_cached_code", seen.size());
      seen.stream()
          .map(method -> method.split("\\.")[0])
          .distinct()
          .forEach(tenant -> add(name + Tenant.kindOf(tenant) + "_met_in_cached_code", 1));
      if (seen.isEmpty()) {
        fault(role, "no program ran cached code");
      }
    }
  }

  private Map<String, List<String>> transcripts(Role role) throws IOException {
    try (Stream<String> lines = Files.lines(file(role, Host.TRANSCRIPT))) {
      return lines.collect(
          Collectors.groupingBy(
              line -> line.substring(0, line.indexOf(' ')),
              TreeMap::new,
              Collectors.mapping(
                  line -> line.substring(line.indexOf(' ') + 1), Collectors.toList())));
    }
  }

  private static String lineOf(List<String> lines, int index) {
    return index < lines.size() ? lines.get(index) : "(the end)";
  }

  private void add(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  private boolean fault(Role role, String what) {
    faults.add(file(role, "") + ": " + what);
    return false;
  }

  private Path file(Role role, String name) {
    return folder.resolve(role.name()).resolve(name);
  }
}
