package fleetwarm.lab.fuzz.jvm.host;

import java.io.IOException;
import java.lang.StackWalker.StackFrame;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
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
 * jolts.collect} that of the jolts between two collections. Without them there are none.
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
  private static final Random random = new Random(gap);
  private static final StackWalker walker =
      StackWalker.getInstance(
          Set.of(StackWalker.Option.SHOW_HIDDEN_FRAMES, StackWalker.Option.RETAIN_CLASS_REFERENCE));
  private static final Set<String> seen = new HashSet<>();
  private static volatile boolean called;
  private static int countdown;
  private static long jolts;
  private static long frames;
  private static long compiledFrames;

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
            "collections " + collections));
  }

  private static void jolt() {
    countdown = gap == 0 ? 100 : random.nextInt(2 * gap);
    if (gap == 0) {
      return;
    }
    called = true;
    WhiteBox box = new WhiteBox();
    if (!collectOrDeoptimize(box)) {
      return;
    }
    jolts++;
    List<StackFrame> stack = walker.walk(Stream::toList);
    for (int depth = 0; depth < stack.size(); depth++) {
      StackFrame frame = stack.get(depth);
      if (frame.getClassName().startsWith(GUESTS)) {
        frames++;
        if (box.isFrameDeoptimized(depth + 1)) {
          compiledFrames++;
          seen.add(frame.getClassName() + "." + frame.getMethodName());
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
      box.deoptimizeFrames(false);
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
