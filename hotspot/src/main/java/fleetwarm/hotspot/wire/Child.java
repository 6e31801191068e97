package fleetwarm.hotspot.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A child process, with no input. {@code ProcessBuilder} would start the common pool and the JDK's
 * logging on our thread, with their settings and the service's providers.
 */
public final class Child implements Runnable {
  /** More than a {@code posix_spawn_file_actions_t} has in any C library. */
  private static final int ACTIONS_BYTES = 256;

  private static final int READ_WRITE = 2;

  /** The same for a {@code posix_spawnattr_t}. */
  private static final int ATTRIBUTES_BYTES = 512;

  private static final int OWN_GROUP = 2;
  private static final int STANDARD_ERROR = 2;
  private static final int WAIT4 = 61;
  private static final int NO_HANG = 1;
  private static final int KILL = 62;
  private static final int SIGTERM = 15;

  /** In place of a {@link #status}. */
  public static final int RUNNING = -1;

  /** In place of the status of a child that the kernel or the service has reaped. */
  public static final int UNKNOWN = -2;

  private final int pid;

  /** The command starts with a path. The child lacks the variables that are named, and is mute. */
  public Child(List<String> command, List<String> without) throws IOException {
    this(command, without, /* isBeside= */ false);
  }

  /** A child that prints to our standard error, and leads a process group of its own. */
  public static Child beside(List<String> command, List<String> without) throws IOException {
    return new Child(command, without, /* isBeside= */ true);
  }

  private Child(List<String> command, List<String> without, boolean isBeside) throws IOException {
    List<byte[]> words = new ArrayList<>();
    for (String word : command) {
      words.add(word.getBytes(UTF_8));
    }
    long arguments = vector(words);
    long variables = vector(variables(without));
    long nothing = Raw.allocate("/dev/null");
    long actions = Raw.allocate(ACTIONS_BYTES + Integer.BYTES);
    Native.call(Native.function("posix_spawn_file_actions_init"), actions, 0, 0);
    long attributes = Raw.allocate(ATTRIBUTES_BYTES);
    Native.call(Native.function("posix_spawnattr_init"), attributes, 0, 0);
    Native.call(
        Native.function("posix_spawnattr_setflags"), attributes, isBeside ? OWN_GROUP : 0, 0);
    boolean prints = isBeside && new File("/proc/self/fd/" + STANDARD_ERROR).exists();
    try {
      // The service's files and sockets are not closed by an exec.
      String[] descriptors = new File("/proc/self/fd").list();
      for (String open : descriptors == null ? new String[0] : descriptors) {
        long close = Native.function("posix_spawn_file_actions_addclose");
        if (!prints || Integer.parseInt(open) != STANDARD_ERROR) {
          Native.call(close, actions, Integer.parseInt(open), 0);
        }
      }
      for (int standard = 0; standard < (prints ? 1 : 3); standard++) {
        long open = Native.function("posix_spawn_file_actions_addopen");
        Native.call(open, actions, standard, nothing, READ_WRITE, 0, 0);
      }
      if (prints) {
        Native.call(
            Native.function("posix_spawn_file_actions_adddup2"), actions, STANDARD_ERROR, 1);
      }
      long spawn = Native.function("posix_spawn");
      long pidAt = actions + ACTIONS_BYTES;
      long path = Raw.word(arguments);
      Linux.check(
          -(int) Native.call(spawn, pidAt, path, actions, attributes, arguments, variables));
      pid = Raw.i4(pidAt);
    } finally {
      Native.call(Native.function("posix_spawn_file_actions_destroy"), actions, 0, 0);
      for (long block : new long[] {arguments, variables, nothing, actions, attributes}) {
        Raw.UNSAFE.freeMemory(block);
      }
    }
  }

  /** Waits for its end, so that it leaves no zombie. */
  @Override
  public void run() {
    Linux.callAsleep(Native.function("waitpid"), pid, 0, 0, 0);
  }

  /** Its exit status as a shell gives it, which can be had once; or {@link #RUNNING}. */
  public int status() {
    long at = Raw.allocate(Integer.BYTES);
    long ended = Linux.call(WAIT4, pid, at, NO_HANG);
    int signal = Raw.i4(at) & 0x7F;
    int status = signal != 0 ? 128 + signal : (Raw.i4(at) >> Byte.SIZE) & 0xFF;
    Raw.UNSAFE.freeMemory(at);
    return ended == 0 ? RUNNING : ended < 0 ? UNKNOWN : status;
  }

  /** Sends SIGTERM to the group of a child that runs {@link #beside} us and has given no status. */
  public void stop() {
    Linux.call(KILL, -pid, SIGTERM, 0);
  }

  private static List<byte[]> variables(List<String> without) {
    List<byte[]> kept = new ArrayList<>();
    // A JVM that is not dumpable cannot read its /proc/self/environ.
    for (long at = Raw.word(Native.function("environ"));
        at != 0 && Raw.word(at) != 0;
        at += Long.BYTES) {
      long length = Native.call(Native.function("strlen"), Raw.word(at), 0, 0);
      byte[] bytes = Raw.bytes(Raw.word(at), (int) length);
      String variable = new String(bytes, ISO_8859_1);
      if (!without.contains(variable.substring(0, Math.max(variable.indexOf('='), 0)))) {
        kept.add(bytes);
      }
    }
    return kept;
  }

  /** One block, with a pointer to each text, a null, and the texts. */
  private static long vector(List<byte[]> texts) {
    long pointers = (texts.size() + 1L) * Long.BYTES;
    long bytes = pointers;
    for (byte[] text : texts) {
      bytes += text.length + 1;
    }
    long block = Raw.allocate(bytes);
    long at = block + pointers;
    for (int i = 0; i < texts.size(); i++) {
      Raw.UNSAFE.putLong(block + (long) i * Long.BYTES, at);
      Raw.put(at, texts.get(i));
      at += texts.get(i).length + 1;
    }
    return block;
  }
}
