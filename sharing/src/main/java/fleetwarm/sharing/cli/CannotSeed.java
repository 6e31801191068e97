package fleetwarm.sharing.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.Forerunners;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Run;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tells the cache why a seeder with a name cannot seed, so that {@code await} need not wait. It is
 * a process of its own: the seeder's JVM may be one in which nothing of ours works.
 */
public final class CannotSeed {
  /** The process must lack these, which may name the agent. */
  public static final List<String> VARIABLES =
      List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

  // Every user can read a command line, so these come as variables. The launcher sets them too.
  private static final String OPTIONS = "FLEETWARM_HELPER_OPTIONS";
  private static final String PROGRAM = "FLEETWARM_HELPER_PROGRAM";

  private CannotSeed() {}

  /**
   * Takes the reason, and needs the {@link #variables}. With no reason it tells nothing, and its
   * status is 0 if it would.
   */
  public static void main(String[] words) throws UsageException, IOException, InterruptedException {
    long startedAtMs = startedAtMs();
    CacheOptions cache = new CacheOptions();
    Evidence evidence = new Evidence();
    read(Arguments.ofAgent(System.getenv().getOrDefault(OPTIONS, "")), cache, evidence);
    cache.check();
    String program = System.getenv().getOrDefault(PROGRAM, "");
    boolean isKnown = System.getenv(PROGRAM) != null;
    if (cache.name().isEmpty() || (isKnown && evidence.excludes(program))) {
      System.exit(1);
    } else if (words.length == 0) {
      return;
    }
    // Such a JVM may have no fingerprint, so all these notes go to one build with no code.
    Hash nowhere = Hash.of("cannot seed".getBytes(UTF_8));
    try (CacheAdmin admin = cache.admin()) {
      List<NodeStatus> statuses =
          admin.status(cache.name(), /* hurries= */ false).stream()
              .map(CacheAdmin.NodeAnswer::status)
              .filter(Objects::nonNull)
              .toList();
      Run run = evidence.begin(cache, program, startedAtMs);
      run = new Forerunners(statuses).after(run, System.currentTimeMillis());
      admin.save(nowhere, run.with(Run.State.UNABLE, words[0]).note());
    }
  }

  /** Skips what it does not know, and what is wrong: that may be the very reason. */
  private static void read(Arguments arguments, CacheOptions cache, Evidence evidence) {
    for (String option = arguments.skipToOption();
        option != null;
        option = arguments.skipToOption()) {
      try {
        if (option.equals("--name")) {
          cache.setName(arguments.value());
        } else if (!cache.read(option, arguments)) {
          var unused = evidence.readForJava(option, arguments);
        }
      } catch (UsageException wrong) {
        // The seeder's log has it.
      }
    }
  }

  /**
   * The next seeder may be up before this JVM is. A process's folder bears the time of its first
   * use, where {@code ProcessHandle} can be a second off.
   */
  private static long startedAtMs() {
    long nowMs = System.currentTimeMillis();
    long folderMs = new File("/proc/self").lastModified();
    return folderMs == 0 ? nowMs : Math.min(folderMs, nowMs);
  }

  /** That process's command. {@code java} runs a class of ours, but for its name. */
  public static List<String> command(List<String> java, String why) {
    List<String> command = new ArrayList<>(java);
    command.addAll(List.of(CannotSeed.class.getName(), why));
    return command;
  }

  /** Takes the agent's options, and the main class or jar with its arguments. */
  public static Map<String, String> variables(String options, String program) {
    return Map.of(OPTIONS, options, PROGRAM, program);
  }

  /** For a JVM that cannot call C. It starts many classes of the JDK, and some read settings. */
  public static void start(List<String> command, Map<String, String> variables) throws IOException {
    ProcessBuilder teller =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    for (String variable : VARIABLES) {
      teller.environment().remove(variable);
    }
    teller.environment().putAll(variables);
    teller.start();
  }
}
