package fleetwarm.lab.measure;

import static java.util.Objects.requireNonNull;

import fleetwarm.lab.services.Guest;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts instances, each pinned to the core of its slot.
 *
 * @param javaOptions for the host JVM of instances, in place of {@code FLEETWARM_JAVA_OPTS}
 */
public record Launcher(Scratch scratch, Cores cores, List<String> javaOptions) {
  public static final String SCRIPT_PROPERTY = "fleetwarm.launcher";

  public Launcher(Scratch scratch, Cores cores) {
    this(scratch, cores, List.of());
  }

  /** The {@code fleetwarm} script that started this command. */
  public static String script() {
    return requireNonNull(System.getProperty(SCRIPT_PROPERTY), "start through ./fleetwarm");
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

  /** The same service on a stock JVM. */
  public Instance stock(int slot, Workload workload, Path javaHome, List<String> jvmOptions)
      throws IOException {
    List<String> command = new ArrayList<>(cores.pin(slot));
    command.add(javaHome.resolve("bin/java").toString());
    // The JVM's own messages must stay out of the responses.
    command.addAll(List.of("-Xlog:disable", "-XX:+DisplayVMOutputToStderr"));
    command.addAll(jvmOptions);
    command.addAll(workload.guest().stockArguments());
    return new Instance(scratch, command, workload, scratch.newFile(".json"));
  }

  /** A program that takes {@code --stats} and a guest's arguments, as {@code replay} does. */
  public Instance otherProgram(int slot, Workload workload, List<String> program)
      throws IOException {
    Path statistics = scratch.newFile(".json");
    List<String> command = new ArrayList<>(cores.pin(slot));
    command.addAll(program);
    command.addAll(List.of("--stats", statistics.toString()));
    command.addAll(workload.guest().arguments());
    return new Instance(scratch, command, workload, statistics);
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
