package fleetwarm.sharing.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.CacheAdmin;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import java.io.File;
import java.io.IOException;
import java.util.List;

/**
 * Tells the cache why a seeder with a name cannot seed, so that {@code await} need not wait. It is
 * a process of its own: the seeder's JVM may be one in which nothing of ours works.
 */
public final class CannotSeed {
  /** The process must lack these, which may name the agent. */
  public static final List<String> VARIABLES =
      List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

  private CannotSeed() {}

  /** Takes the reason, and the options of {@code fleetwarm java} with semicolons between them. */
  public static void main(String[] words) throws UsageException, IOException, InterruptedException {
    CacheOptions cache = new CacheOptions();
    Arguments arguments = AgentWords.parse(words[1]);
    for (String option = arguments.nextOption(); option != null; option = arguments.nextOption()) {
      if (option.equals("--name")) {
        cache.setName(arguments.value());
      } else if (!option.equals("--seed") && !cache.read(option, arguments)) {
        var unused = arguments.value();
      }
    }
    cache.check();
    if (!cache.name().isEmpty()) {
      // Such a JVM may have no fingerprint, so all these notes go to one build with no code.
      Hash nowhere = Hash.of("cannot seed".getBytes(UTF_8));
      try (CacheAdmin admin = cache.admin()) {
        admin.save(nowhere, Note.cannotSeed(cache.name(), words[0], startedAtS()));
        // The note must not seem older than a name that a faster clock gave.
        long namedAtS = namedAtS(cache.name(), admin);
        if (namedAtS > System.currentTimeMillis() / 1_000) {
          admin.save(nowhere, Note.cannotSeed(cache.name(), words[0], namedAtS + 1));
        }
      }
    }
  }

  /**
   * The next seeder may be up before this JVM is. A process's folder bears the time of its first
   * use, where {@code ProcessHandle} can be a second off.
   */
  private static long startedAtS() {
    long nowMs = System.currentTimeMillis();
    long folderMs = new File("/proc/self").lastModified();
    return (folderMs == 0 ? nowMs : Math.min(folderMs, nowMs)) / 1_000;
  }

  private static long namedAtS(String name, CacheAdmin admin) throws InterruptedException {
    long latestS = 0;
    for (CacheAdmin.NodeAnswer answer : admin.status()) {
      NodeStatus status = answer.status();
      for (NodeStatus.Build build :
          status == null ? List.<NodeStatus.Build>of() : status.builds()) {
        latestS = Math.max(latestS, build.notes().namedAtS(name));
      }
    }
    return latestS;
  }

  /** That process's command, as conf/java.sh has it, from a jar that has this class. */
  public static List<String> command(String javaHome, File jar, String why, String options) {
    String main = CannotSeed.class.getName();
    return List.of(javaHome + "/bin/java", "-Xmx32m", "-cp", jar.getPath(), main, why, options);
  }

  /** For a JVM that cannot call C. It starts many classes of the JDK, and some read settings. */
  public static void start(List<String> command) throws IOException {
    ProcessBuilder teller =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    for (String variable : VARIABLES) {
      teller.environment().remove(variable);
    }
    teller.start();
  }
}
