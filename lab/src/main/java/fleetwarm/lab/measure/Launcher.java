package fleetwarm.lab.measure;

import static java.util.Objects.requireNonNull;

import fleetwarm.lab.services.Guest;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Starts instances, each pinned to the core of its slot.
 *
 * @param javaOptions for the host JVM of instances, in place of {@code FLEETWARM_JAVA_OPTS}
 */
public record Launcher(Scratch scratch, Cores cores, List<String> javaOptions) {
  private static final String SCRIPT_PROPERTY = "fleetwarm.launcher";
  private static final String OTHER_SCRIPT_PROPERTY = "fleetwarm.lab.launcher";

  public Launcher(Scratch scratch, Cores cores) {
    this(scratch, cores, List.of());
  }

  /** The {@code fleetwarm} script that started this command. */
  public static String ownScript() {
    return requireNonNull(System.getProperty(SCRIPT_PROPERTY), "start through ./fleetwarm");
  }

  /** The script of the version under test. */
  public static String script() {
    return System.getProperty(OTHER_SCRIPT_PROPERTY, ownScript());
  }

  /** Tests another version from now on: a built checkout, an installation, or the script of one. */
  public static void test(Path other) throws IOException {
    System.setProperty(OTHER_SCRIPT_PROPERTY, scriptOf(other));
  }

  /** The script of a built checkout or an installation, which may be named by its script too. */
  public static String scriptOf(Path other) throws IOException {
    Path home = Files.isDirectory(other) ? other : other.toAbsolutePath().getParent();
    Path script =
        Stream.of("target/fleetwarm/fleetwarm", "fleetwarm")
            .map(requireNonNull(home)::resolve)
            .filter(candidate -> Files.isDirectory(candidate.resolveSibling("lib")))
            .findFirst()
            .orElseThrow(() -> new LabException(other + " is no built fleetwarm"));
    return script.toRealPath().toString();
  }

  /** A process that knows of no cache but the one that its command names. */
  public static ProcessBuilder process(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().remove("FLEETWARM_CACHE");
    return builder;
  }

  public Instance cacheFree(int slot, Workload workload) throws IOException {
    return replay(slot, workload, List.of());
  }

  public Instance interpreting(int slot, Workload workload) throws IOException {
    return replay(slot, workload, List.of("--interpret-only"));
  }

  public Instance cached(int slot, Workload workload, Cache cache, String... otherOptions)
      throws IOException {
    List<String> options = cacheOptions(workload, cache);
    options.addAll(List.of(otherOptions));
    return replay(slot, workload, options);
  }

  /** Fills a cache from one canary, which is not timed. */
  public Outcome seed(Cache cache, Workload workload, Patience patience)
      throws IOException, InterruptedException {
    return patience.untilSeeded(List.of(cached(Cores.ALL, workload, cache)), cache).get(0);
  }

  /** The command line of {@code fleetwarm VERB OPTIONS... MAIN}. */
  public List<String> command(int slot, String verb, List<String> options, Guest guest) {
    List<String> command = new ArrayList<>(cores.pin(slot));
    if (!javaOptions.isEmpty()) {
      command.addAll(List.of("env", "FLEETWARM_JAVA_OPTS=" + String.join(" ", javaOptions)));
    }
    command.addAll(List.of(script(), verb));
    command.addAll(options);
    command.addAll(guest.arguments());
    return command;
  }

  public static List<String> cacheOptions(Workload workload, Cache cache) {
    List<String> options = new ArrayList<>(cache.arguments());
    options.addAll(List.of("--cohort", workload.mix().cohort()));
    return options;
  }

  private Instance replay(int slot, Workload workload, List<String> options) throws IOException {
    Path statistics = scratch.newFile(".json");
    List<String> all = new ArrayList<>(options);
    all.addAll(List.of("--stats", statistics.toString()));
    return new Instance(
        scratch, command(slot, "replay", all, workload.guest()), workload, statistics);
  }
}
