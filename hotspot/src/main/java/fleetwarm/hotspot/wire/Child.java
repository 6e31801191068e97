package fleetwarm.hotspot.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * A process whose input and output are nothing. {@code ProcessBuilder} would start the common pool
 * and the JDK's logging on our thread, with their settings and the service's providers.
 */
public final class Child implements Runnable {
  /** More than a {@code posix_spawn_file_actions_t} has in any C library. */
  private static final int ACTIONS_BYTES = 256;

  private static final int READ_WRITE = 2;

  private final int pid;

  /** The command starts with a path. The child lacks the variables that are named. */
  public Child(List<String> command, List<String> without) throws IOException {
    List<byte[]> words = new ArrayList<>();
    for (String word : command) {
      words.add(word.getBytes(UTF_8));
    }
    long arguments = vector(words);
    long variables = vector(variables(without));
    long nothing = Raw.allocate("/dev/null");
    long actions = Raw.allocate(ACTIONS_BYTES + Integer.BYTES);
    Native.call(Native.function("posix_spawn_file_actions_init"), actions, 0, 0);
    try {
      // The service's files and sockets are not closed by an exec.
      String[] descriptors = new File("/proc/self/fd").list();
      for (String open : descriptors == null ? new String[0] : descriptors) {
        long close = Native.function("posix_spawn_file_actions_addclose");
        Native.call(close, actions, Integer.parseInt(open), 0);
      }
      for (int standard = 0; standard < 3; standard++) {
        long open = Native.function("posix_spawn_file_actions_addopen");
        Native.call(open, actions, standard, nothing, READ_WRITE, 0, 0);
      }
      long spawn = Native.function("posix_spawn");
      long pidAt = actions + ACTIONS_BYTES;
      long path = Raw.word(arguments);
      Linux.check(-(int) Native.call(spawn, pidAt, path, actions, 0, arguments, variables));
      pid = Raw.i4(pidAt);
    } finally {
      Native.call(Native.function("posix_spawn_file_actions_destroy"), actions, 0, 0);
      for (long block : new long[] {arguments, variables, nothing, actions}) {
        Raw.UNSAFE.freeMemory(block);
      }
    }
  }

  /** Waits for its end, so that it leaves no zombie. */
  @Override
  public void run() {
    Linux.callAsleep(Native.function("waitpid"), pid, 0, 0, 0);
  }

  private static List<byte[]> variables(List<String> without) throws IOException {
    List<byte[]> kept = new ArrayList<>();
    try (InputStream in = new FileInputStream("/proc/self/environ")) {
      for (String variable : new String(in.readAllBytes(), ISO_8859_1).split("\0", 0)) {
        if (!without.contains(variable.substring(0, Math.max(variable.indexOf('='), 0)))) {
          kept.add(variable.getBytes(ISO_8859_1));
        }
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
