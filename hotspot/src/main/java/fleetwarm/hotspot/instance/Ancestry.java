package fleetwarm.hotspot.instance;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Finds out whether a JVM has its options from a JVM above it: through a variable such as {@code
 * JDK_JAVA_OPTIONS}, or because that one copied its own command line. Marking the environment for
 * children would show in the service's. So the mark is the limit on file locks, which Linux ignores
 * and every descendant inherits, detached or not. Where that cannot be set, /proc is searched.
 */
final class Ancestry {
  private static final String PARENT = "\nPPid:";
  private static final String OWN = "\nPid:";
  private static final String LIMIT = "Max file locks";
  private static final int PRLIMIT = 302;
  private static final int FILE_LOCKS = 10;
  private static final int PID_BITS = 22;

  private Ancestry() {}

  /** Before main, if there are options that a descendant must not take for its own. */
  static void mark(String options) {
    boolean areOwn =
        Options.maySeed(options)
            || options.contains("--name")
            || options.contains("--stats")
            || options.contains("--metrics");
    if (areOwn && markedBy(options) == 0) {
      setSoftLimit(tagOf(options) << PID_BITS | idIn("self", OWN));
    }
  }

  /** The id of an ancestor that is a JVM with these very agent's options, or 0. */
  static int jvmWithOptions(String options) {
    int marker = markedBy(options);
    if (marker != 0 && marker != idIn("self", OWN)) {
      return marker;
    }
    // The launcher takes this variable away. Without the launcher, it holds some of the options.
    String all = read("self", "environ");
    int at = all.indexOf("FLEETWARM_OPTIONS=");
    String variable = at < 0 ? "" : all.substring(at, all.indexOf('\0', at) + 1);
    String given = at < 0 ? "agent.jar=" + asGiven(options) : "/hotspot/agent.jar";
    for (int pid = parentOf("self"); pid > 0; pid = parentOf(Integer.toString(pid))) {
      String id = Integer.toString(pid);
      if (isJvmWith(id, given) && read(id, "environ").contains(variable)) {
        return pid;
      }
    }
    return 0;
  }

  /** The id of the process whose mark this one bears, or 0. It works where native calls do not. */
  private static int markedBy(String options) {
    String limits = read("self", "limits");
    int at = limits.indexOf(LIMIT);
    String rest = at < 0 ? "" : limits.substring(at + LIMIT.length()).strip();
    if (rest.isEmpty() || !Character.isDigit(rest.charAt(0))) {
      return 0;
    }
    long limit = Long.parseUnsignedLong(rest.substring(0, rest.indexOf(' ')));
    return limit >>> PID_BITS == tagOf(options) ? (int) (limit & ((1 << PID_BITS) - 1)) : 0;
  }

  private static long tagOf(String options) {
    return 1L << Integer.SIZE | Integer.toUnsignedLong(asGiven(options).hashCode());
  }

  /** A child may have on its command line what its parent had from a variable. */
  private static String asGiven(String options) {
    return options.replace("--inherited;", "");
  }

  private static void setSoftLimit(long soft) {
    long limits = Raw.allocate(2 * Long.BYTES);
    Native.syscall(PRLIMIT, 0, FILE_LOCKS, 0, limits, 0, 0);
    Raw.UNSAFE.putLong(limits, soft);
    Native.syscall(PRLIMIT, 0, FILE_LOCKS, limits, 0, 0, 0);
    Raw.UNSAFE.freeMemory(limits);
  }

  /** A shell or an init process may pass options on without having run them. */
  private static boolean isJvmWith(String pid, String given) {
    return (read(pid, "environ").contains(given)
            || AddedOptions.joined(read(pid, "cmdline")).contains(AddedOptions.joined(given)))
        && read(pid, "maps").contains("/libjvm.so");
  }

  private static int parentOf(String pid) {
    return idIn(pid, PARENT);
  }

  private static int idIn(String pid, String field) {
    String status = read(pid, "status");
    int at = status.indexOf(field) + field.length();
    return at < field.length()
        ? 0
        : Integer.parseInt(status.substring(at, status.indexOf('\n', at)).strip());
  }

  static String read(String pid, String file) {
    try (InputStream in = new FileInputStream("/proc/" + pid + "/" + file)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException goneOrAnotherUsers) {
      return "";
    }
  }
}
