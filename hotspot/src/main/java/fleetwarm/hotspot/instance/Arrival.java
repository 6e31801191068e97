package fleetwarm.hotspot.instance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmThread;
import fleetwarm.hotspot.wire.Wire;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import jdk.internal.loader.BootLoader;
import org.jspecify.annotations.Nullable;

/**
 * The first step of our start, which hides what the launcher has added. It comes before the JDK has
 * made the system class loader and before any agent's {@code premain}, so no code of the service's
 * has run. The JDK has not finished its own start either, so all else waits for {@link #get}.
 */
final class Arrival implements Supplier<@Nullable Runnable> {
  private static final String PROPERTY = "fleetwarm.added";
  private static final String FIRST = "-D" + PROPERTY + "=";

  private static final String SCRIPT = "fleetwarm.script";

  /** Part of the last one. */
  private static final String LAST = "/hotspot/start.so=";

  /** In {@code /proc/self/stat}, the fields from the name's end to the command line's address. */
  private static final int FIELDS_TO_COMMAND_LINE = 46;

  /** The agent's options. */
  final String words;

  /** The JVM's, with those that the launcher has added. */
  final List<String> arguments;

  /** Whether wrong options end the JVM. */
  final boolean isStrict = System.clearProperty("fleetwarm.strict") != null;

  /** Whether the launcher has had this start counted, for lack of a key. */
  final boolean isCounted = System.clearProperty("fleetwarm.counted") != null;

  private @Nullable RuntimeException failure;
  private @Nullable LinkageError error;

  Arrival(String words) {
    this.words = words;
    Wire.openInternals();
    // Native finds the JVM's symbols through the boot loader's libraries, and it may have none yet.
    BootLoader.loadLibrary("zip");
    List<String> all = List.of(jdk.internal.misc.VM.getRuntimeArguments());
    arguments = withoutHeapLibrary(all);
    try {
      hide(all);
      Room.addMetaspace(arguments);
      hideOwnClasses(); // Before another agent can see the classes that this takes.
      Room.hideAddedHeap();
      spareOwnClasses();
    } catch (RuntimeException e) {
      failure = e;
    } catch (LinkageError e) {
      error = e;
    }
  }

  /** The second step, in our place among the agents. Returns the third, or null. */
  @Override
  public @Nullable Runnable get() {
    return Instance.startAmongAgents(this);
  }

  /** Throws what the first step has met. */
  void check() {
    if (failure != null) {
      throw failure;
    } else if (error != null) {
      throw error;
    }
  }

  @SuppressWarnings("unchecked")
  private static void hideOwnClasses() {
    ((Consumer<IntUnaryOperator>) Arrival.class.getClassLoader()).accept(VmThread.hiding());
  }

  /** Tells {@code heap.so} which classes no other agent may retransform. */
  private static void spareOwnClasses() {
    long spare = Native.ownFunction("spare_classes");
    if (spare != 0) {
      long klassAt = Raw.i4(VmTables.offset("java_lang_Class::_klass_offset"));
      long loaderAt = VmTables.offset("Klass::_class_loader_data");
      long loader = Raw.word(Raw.UNSAFE.getLong(Arrival.class, klassAt) + loaderAt);
      Native.call(spare, loader, klassAt, loaderAt);
    }
  }

  /**
   * The launcher has put options before the service's: from {@link #FIRST} to the agent. It has
   * checked them for this start alone, so a child JVM that copies its parent's must not get them.
   */
  private static void hide(List<String> options) {
    int first = options.indexOf(FIRST);
    if (first < 0) {
      return;
    }
    System.clearProperty(PROPERTY);
    int end = first + 1;
    while (end < options.size() && !options.get(end - 1).contains(LAST)) {
      end++;
    }
    if (System.clearProperty(SCRIPT) != null) {
      takeScriptsName();
    }
    joinOnCommandLine();
    takeOutOfRecord(end - first, options.size() - end);
  }

  /**
   * The system had named the process after a script before the launcher ran java. Only the command
   * line has that name's bytes in every locale.
   */
  private static void takeScriptsName() {
    String line = readOwn("cmdline");
    String option = "\0-D" + SCRIPT + "=";
    int start = line.indexOf(option) + option.length();
    String path = line.substring(start, line.indexOf('\0', start));
    try (FileOutputStream name = new FileOutputStream("/proc/self/comm")) {
      name.write(path.substring(path.lastIndexOf('/') + 1).getBytes(UTF_8));
    } catch (IOException refused) {
      // The service still runs, under java's name.
    }
  }

  /** Takes the record from before {@link #hide}, in which one agent is ours. */
  static boolean haveOtherAgent(List<String> options) {
    return countAgents(options) > 1;
  }

  static int countAgents(List<String> options) {
    int agents = 0;
    for (String option : withoutHeapLibrary(options)) {
      agents += option.startsWith("-javaagent:") || option.startsWith("-agent") ? 1 : 0;
    }
    return agents;
  }

  /** That library only has the form of an agent, and makes no other build. */
  private static List<String> withoutHeapLibrary(List<String> options) {
    List<String> others = new ArrayList<>();
    for (String option : options) {
      if (!option.startsWith("-agentpath:") || !option.contains("/hotspot/heap.so")) {
        others.add(option);
      }
    }
    return others;
  }

  /** Makes one word of many, also for a shell. */
  private static String joined(String words) {
    char[] letters = words.toCharArray();
    for (int i = 0; i < letters.length; i++) {
      if (letters[i] <= ' ' || "\"#$&'()*;<>?[\\]`{|}".indexOf(letters[i]) >= 0) {
        letters[i] = ',';
      }
    }
    return new String(letters);
  }

  /**
   * The record is what {@code getInputArguments} gives, behind the flags of {@code -XX:Flags}. So
   * ours are found by the number of options that follow them.
   */
  private static void takeOutOfRecord(int ours, int following) {
    long countAt = VmTables.offset("Arguments::_num_jvm_args");
    int count = Raw.i4(countAt);
    long rest =
        Raw.word(VmTables.offset("Arguments::_jvm_args_array"))
            + (long) (count - following) * Long.BYTES;
    Raw.put(rest - (long) ours * Long.BYTES, Raw.bytes(rest, following * Long.BYTES));
    Raw.UNSAFE.putIntVolatile(null, countAt, count - ours);
  }

  /**
   * The command line, which {@code ProcessHandle} reads, cannot be made shorter. So our words
   * become the value of the first one's property, which means nothing to a child.
   */
  private static void joinOnCommandLine() {
    String stat = readOwn("stat");
    int at = stat.lastIndexOf(')');
    for (int i = 0; i < FIELDS_TO_COMMAND_LINE && at >= 0; i++) {
      at = stat.indexOf(' ', at + 1);
    }
    long address = at < 0 ? 0 : Long.parseLong(stat, at + 1, stat.indexOf(' ', at + 1), 10);
    if (address == 0) {
      return;
    }
    int next = stat.indexOf(' ', at + 1) + 1;
    long length = Long.parseLong(stat, next, stat.indexOf(' ', next), 10) - address;
    String line = new String(Raw.bytes(address, (int) length), ISO_8859_1);
    int first = line.indexOf("\0".concat(FIRST).concat("\0")) + 1;
    int last = line.indexOf(LAST, first) + 1;
    if (first > 0 && last > 0) {
      String words = line.substring(first, line.indexOf('\0', last));
      Raw.put(address + first, joined(words).getBytes(ISO_8859_1));
    }
  }

  private static String readOwn(String file) {
    try (InputStream in = new FileInputStream("/proc/self/".concat(file))) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException noProc) {
      return "";
    }
  }
}
