package fleetwarm.hotspot.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A child process, with no input. {@code ProcessBuilder} would start the common pool and the JDK's
 * logging on our thread, with their settings and the service's providers.
 */
public final class Child implements Runnable {
  private static final int STANDARD_ERROR = 2;
  private static final int WAIT4 = 61;
  private static final int NO_HANG = 1;
  private static final int KILL = 62;
  private static final int SIGTERM = 15;
  private static final int READ = 0;
  private static final int PIPE2 = 293;
  private static final int CLOSE_ON_EXEC = 0x80000;
  private static final int CLOSE_ON_EXEC_AND_NEVER_BLOCK = 0x80800;
  private static final int LINE_CHARS = 24;
  private static final int NO_PIPE = Spawn.NOTHING;

  /** In place of a {@link #status}. */
  public static final int RUNNING = -1;

  /** In place of the status of a child that was reaped for us, and has told none. */
  public static final int UNKNOWN = -2;

  private final int pid;

  /** The end of a pipe from its standard output. */
  private int output = NO_PIPE;

  /** The end of a pipe to its standard input. Nothing is written to it. */
  private int lifeline = NO_PIPE;

  /** The command starts with a path. The child gains some variables, lacks others, and is mute. */
  public Child(List<String> command, Map<String, String> with, List<String> without)
      throws IOException {
    this(command, variables(with, without), /* isBeside= */ false);
  }

  /**
   * A child that has our standard error, and leads a process group of its own. Its standard output
   * is only for a line of digits, such as its status: the kernel keeps none if we ignore SIGCHLD.
   * Its standard input ends when this process does.
   */
  public static Child beside(List<String> command, List<String> without) throws IOException {
    return new Child(command, variables(Map.of(), without), /* isBeside= */ true);
  }

  private Child(List<String> command, List<byte[]> environment, boolean isBeside)
      throws IOException {
    List<byte[]> words = new ArrayList<>();
    for (String word : command) {
      words.add(word.getBytes(UTF_8));
    }
    long arguments = vector(words);
    long variables = vector(environment);
    boolean prints = isBeside && new File("/proc/self/fd/" + STANDARD_ERROR).exists();
    int input = NO_PIPE;
    int watched = NO_PIPE;
    try {
      if (isBeside) {
        int[] ends = openPipe(CLOSE_ON_EXEC_AND_NEVER_BLOCK);
        output = ends[0];
        input = ends[1];
        ends = openPipe(CLOSE_ON_EXEC);
        watched = ends[0];
        lifeline = ends[1];
      }
      int errors = prints ? STANDARD_ERROR : Spawn.NOTHING;
      long leads = isBeside ? 1 : 0;
      pid =
          (int)
              Linux.check(
                  Native.call(Spawn.FUNCTION, arguments, variables, leads, watched, input, errors));
    } catch (IOException e) {
      closePipes();
      throw e;
    } finally {
      close(input);
      close(watched);
      Raw.UNSAFE.freeMemory(arguments);
      Raw.UNSAFE.freeMemory(variables);
    }
  }

  /** Returns the end that reads, and then the one that writes. */
  private static int[] openPipe(int flags) throws IOException {
    long ends = Raw.allocate(2 * Integer.BYTES);
    try {
      Linux.check(Linux.call(PIPE2, ends, flags, 0));
      return new int[] {Raw.i4(ends), Raw.i4(ends + Integer.BYTES)};
    } finally {
      Raw.UNSAFE.freeMemory(ends);
    }
  }

  private void closePipes() {
    close(output);
    close(lifeline);
    output = NO_PIPE;
    lifeline = NO_PIPE;
  }

  private static void close(int descriptor) {
    if (descriptor != NO_PIPE) {
      Linux.call(Linux.CLOSE, descriptor, 0, 0);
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
    return ended == 0 ? RUNNING : toldStatusOr(ended < 0 ? UNKNOWN : status);
  }

  private String takeLine() {
    long at = Raw.allocate(LINE_CHARS);
    long length = Math.max(0, Linux.call(READ, output, at, LINE_CHARS));
    String told = new String(Raw.bytes(at, (int) length), ISO_8859_1);
    Raw.UNSAFE.freeMemory(at);
    closePipes();
    return told.strip();
  }

  private int toldStatusOr(int otherwise) {
    try {
      return Integer.parseInt(takeLine());
    } catch (NumberFormatException toldNone) {
      return otherwise;
    }
  }

  /** Sends SIGTERM to the group of a child that runs {@link #beside} us and has given no status. */
  public void stop() {
    Linux.call(KILL, -pid, SIGTERM, 0);
    closePipes();
  }

  private static List<byte[]> variables(Map<String, String> with, List<String> without) {
    List<byte[]> kept = new ArrayList<>();
    for (Map.Entry<String, String> added : with.entrySet()) {
      kept.add((added.getKey() + "=" + added.getValue()).getBytes(UTF_8));
    }
    // A JVM that is not dumpable cannot read its /proc/self/environ.
    for (long at = Raw.word(Native.function("environ"));
        at != 0 && Raw.word(at) != 0;
        at += Long.BYTES) {
      long length = Native.call(Native.function("strlen"), Raw.word(at), 0, 0);
      byte[] bytes = Raw.bytes(Raw.word(at), (int) length);
      String variable = new String(bytes, ISO_8859_1);
      String name = variable.substring(0, Math.max(variable.indexOf('='), 0));
      if (!without.contains(name) && !with.containsKey(name)) {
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
