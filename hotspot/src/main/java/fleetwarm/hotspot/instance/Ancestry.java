package fleetwarm.hotspot.instance;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Finds out whether a JVM has its options from a JVM above it: through a variable such as {@code
 * JDK_JAVA_OPTIONS}, or because that one copied its own command line. Marking the environment for
 * children would show in the service's.
 */
final class Ancestry {
  private static final String PARENT = "\nPPid:";

  private Ancestry() {}

  /** The id of an ancestor that is a JVM with these very agent's options, or 0. */
  static int jvmWithOptions(String options) {
    String given = "agent.jar=" + options;
    for (int pid = parentOf("self"); pid > 0; pid = parentOf(Integer.toString(pid))) {
      if (isJvmWith(Integer.toString(pid), given)) {
        return pid;
      }
    }
    return 0;
  }

  /** A shell or an init process may pass options on without having run them. */
  private static boolean isJvmWith(String pid, String given) {
    return (read(pid, "environ").contains(given) || read(pid, "cmdline").contains(given))
        && read(pid, "maps").contains("/libjvm.so");
  }

  private static int parentOf(String pid) {
    String status = read(pid, "status");
    int at = status.indexOf(PARENT) + PARENT.length();
    return at < PARENT.length()
        ? 0
        : Integer.parseInt(status.substring(at, status.indexOf('\n', at)).strip());
  }

  private static String read(String pid, String file) {
    try (InputStream in = new FileInputStream("/proc/" + pid + "/" + file)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException goneOrAnotherUsers) {
      return "";
    }
  }
}
