package fleetwarm.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * How long each thread has been waiting for the disk. It counts ticks and not time, so a pause of
 * the whole process is no fault.
 */
public final class Waits {
  /** A disk that answers within this time has not failed. */
  public static final int LIMIT_SECONDS = 60;

  private static final int STALL_SECONDS = 10;
  private static final int NOT_WAITING = -1;

  private final List<AtomicInteger> all = new CopyOnWriteArrayList<>();
  private final ThreadLocal<AtomicInteger> own = ThreadLocal.withInitial(this::enrol);
  private volatile @Nullable Steps steps;

  /** The kernel's counts of one thread's reads and writes, which stand still while it hangs. */
  private static final class Steps {
    private final AtomicInteger ticks;
    private final Path counts;
    private String seen;

    Steps(AtomicInteger ticks) throws IOException {
      this.ticks = ticks;
      counts = Path.of("/proc/thread-self/io").toRealPath();
      seen = Files.readString(counts);
    }

    void look() {
      try {
        String now = Files.readString(counts);
        if (!now.equals(seen)) {
          seen = now;
          ticks.updateAndGet(count -> count == NOT_WAITING ? count : 0);
        }
      } catch (IOException unknown) {
        // The wait goes on.
      }
    }
  }

  private AtomicInteger enrol() {
    AtomicInteger ticks = new AtomicInteger(NOT_WAITING);
    all.add(ticks);
    return ticks;
  }

  /** This thread begins to wait, or has got on a step. */
  public void begin() {
    own.get().set(0);
  }

  /**
   * This thread begins a library's call with many reads and writes, each of which is a step. One
   * thread at a time may, until {@link #endSteps}.
   */
  void beginSteps() {
    begin();
    try {
      steps = new Steps(own.get());
    } catch (IOException noCounts) {
      // The call is one wait.
    }
  }

  /** The call's end is its last step. */
  void endSteps() {
    steps = null;
    begin();
  }

  public void end() {
    own.get().set(NOT_WAITING);
  }

  /**
   * Throws once a wait has taken a minute. Call it every second, from a thread that never waits for
   * the disk.
   */
  public void watch() {
    Steps call = steps;
    if (call != null) {
      call.look();
    }
    all.forEach(ticks -> ticks.updateAndGet(count -> count == NOT_WAITING ? count : count + 1));
    if (longest() > LIMIT_SECONDS) {
      throw new DiskException("a read or write has not ended in " + LIMIT_SECONDS + " s");
    }
  }

  boolean isStalled() {
    return longest() > STALL_SECONDS;
  }

  /** The ticks of the longest wait that has not ended. */
  private int longest() {
    int longest = 0;
    for (AtomicInteger ticks : all) {
      longest = Math.max(longest, ticks.get());
    }
    return longest;
  }
}
