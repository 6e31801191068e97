package fleetwarm.lab.fuzz.jvm.host;

import java.io.IOException;
import java.lang.StackWalker.StackFrame;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import jdk.test.whitebox.WhiteBox;

/**
 * Forces deoptimizations and collections under running programs: from calls that were added to
 * their methods, and from another thread, which catches them at any safepoint. The code stays
 * installed. Where HotSpot's compilers are kept off the programs, each compiled frame of theirs
 * that it finds is one of cached code.
 *
 * <p>The property {@code jolts.gap} is the mean of the calls between two jolts, and {@code
 * jolts.collect} that of the jolts between two collections. Without them there are none. With
 * {@code jolts.discard}, one deoptimization in so many takes the code out too.
 */
public final class Jolts {
  /** How the names of the programs' packages start. */
  public static final String GUESTS = "guest";

  /** Lines of a name, a space and a number. */
  public static final String COUNTS = "counts.txt";

  /** The methods that were found running in compiled code. */
  public static final String SEEN = "seen.txt";

  /** The method that compilers must not inline. */
  public static final String JOLT = "jolt";

  private static final int YOUNG_PER_FULL = 10;
  private static final long SHAKE_NS = 2_000_000;

  private static final int gap = Integer.getInteger("jolts.gap", 0);
  private static final int collectGap = Integer.getInteger("jolts.collect", 1);
  private static final int discardGap = Integer.getInteger("jolts.discard", 0);
  private static final Random random = new Random(gap);
  private static final StackWalker walker =
      StackWalker.getInstance(
          Set.of(StackWalker.Option.SHOW_HIDDEN_FRAMES, StackWalker.Option.RETAIN_CLASS_REFERENCE));
  private static final Set<String> seen = ConcurrentHashMap.newKeySet();
  private static volatile boolean called;
  private static final LongAdder jolts = new LongAdder();
  private static final LongAdder yields = new LongAdder();
  private static final LongAdder frames = new LongAdder();
  private static final LongAdder compiledFrames = new LongAdder();
  private static final LongAdder compiledInVirtualThreads = new LongAdder();

  /** Threads race for it, which only makes it more random. */
  private static int countdown;

  private Jolts() {}

  /** What the programs call. */
  public static void perhaps() {
    if (--countdown < 0) {
      jolt();
    }
  }

  static void start() {
    if (gap > 0) {
      Thread shaker = new Thread(Jolts::shake, "shaker");
      shaker.setDaemon(true);
      shaker.start();
    }
  }

  static void save(Path folder) throws IOException {
    long collections =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionCount)
            .sum();
    Files.write(folder.resolve(SEEN), seen);
    Files.write(
        folder.resolve(COUNTS),
        List.of(
            "forced_deoptimizations " + jolts,
            "frames_met " + frames,
            "frames_met_compiled " + compiledFrames,
            "frames_met_compiled_in_virtual_threads " + compiledInVirtualThreads,
            "forced_yields " + yields,
            "collections " + collections));
  }

  @SuppressWarnings("ThreadPriorityCheck") // A yield moves a virtual thread's frames to the heap.
  private static void jolt() {
    countdown = gap == 0 ? 100 : random.nextInt(2 * gap);
    if (gap == 0) {
      return;
    }
    called = true;
    boolean virtual = Callers.isVirtual();
    if (virtual && random.nextBoolean()) {
      yields.increment();
      Thread.yield();
    }
    WhiteBox box = new WhiteBox();
    if (!collectOrDeoptimize(box)) {
      return;
    }
    jolts.increment();
    List<StackFrame> stack = walker.walk(Stream::toList);
    for (int depth = 0; depth < stack.size(); depth++) {
      StackFrame frame = stack.get(depth);
      if (frame.getClassName().startsWith(GUESTS)) {
        frames.increment();
        if (box.isFrameDeoptimized(depth + 1)) {
          compiledFrames.increment();
          compiledInVirtualThreads.add(virtual ? 1 : 0);
          seen.add(frame.getClassName() + "." + frame.getMethodName());
        }
        // Deeper frames may still lie in the heap, and the hook would take the carrier's for them.
        if (virtual) {
          return;
        }
      }
    }
  }

  private static void shake() {
    WhiteBox box = new WhiteBox();
    while (true) {
      LockSupport.parkNanos(SHAKE_NS);
      if (called) {
        called = false;
        collectOrDeoptimize(box);
      }
    }
  }

  /** Returns whether it was the latter. */
  private static boolean collectOrDeoptimize(WhiteBox box) {
    if (random.nextInt(collectGap) != 0) {
      box.deoptimizeFrames(discardGap > 0 && random.nextInt(discardGap) == 0);
      return true;
    }
    if (random.nextInt(YOUNG_PER_FULL) == 0) {
      box.fullGC();
    } else {
      box.youngGC();
    }
    return false;
  }
}
