package fleetwarm.node.disk;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How long each thread has been waiting for the disk. It counts ticks and not time, so a pause of
 * the whole process is no fault.
 */
public final class Waits {
  private static final int NOT_WAITING = -1;

  private final List<AtomicInteger> all = new CopyOnWriteArrayList<>();
  private final ThreadLocal<AtomicInteger> own = ThreadLocal.withInitial(this::enrol);

  private AtomicInteger enrol() {
    AtomicInteger ticks = new AtomicInteger(NOT_WAITING);
    all.add(ticks);
    return ticks;
  }

  /** This thread begins to wait, or has got on a step. */
  public void begin() {
    own.get().set(0);
  }

  public void end() {
    own.get().set(NOT_WAITING);
  }

  void tick() {
    all.forEach(ticks -> ticks.updateAndGet(count -> count == NOT_WAITING ? count : count + 1));
  }

  /** The ticks of the longest wait that has not ended. */
  int longest() {
    int longest = 0;
    for (AtomicInteger ticks : all) {
      longest = Math.max(longest, ticks.get());
    }
    return longest;
  }
}
