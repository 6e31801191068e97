package fleetwarm.runtime.exec;

import fleetwarm.runtime.HeapLimit;
import fleetwarm.runtime.model.Census;
import fleetwarm.runtime.model.Modules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether what a guest can reach is within its {@link HeapLimit}.
 *
 * <p>It keeps upper bounds, which every allocation raises. The host's own count of its heap lowers
 * them, and so does a {@link Census}. Only an exact census can find the guest over its limit. So
 * the verdict depends on the guest's objects alone, however loose the bounds were.
 */
final class Quota {
  /** Well within the {@link Headroom}. */
  private static final long STEP_BYTES = 256 << 10;

  /** Not even an allocation that is counted already passes. */
  private static final long NO_GRANT = -1;

  final HeapLimit limit;

  private final Modules modules;
  private final Headroom headroom;
  private long stockBound;
  private long hostBound;
  private long buildBytes;
  private long hostLimit;

  /** What may be allocated before the bounds are looked at again, and what is left of that. */
  private long granted;

  private long allowance;

  Quota(Modules modules, HeapLimit limit, Headroom headroom) {
    this.modules = modules;
    this.limit = limit;
    this.hostLimit = limit.hostBytes();
    this.headroom = headroom;
  }

  /** Counts an allocation that has been made and cannot fail. The next one pays for it. */
  void spend(long hostBytes) {
    allowance -= hostBytes;
  }

  /** Counts an allocation that has been made, and tells whether it is known to fit. */
  boolean take(long hostBytes) {
    allowance -= hostBytes;
    return allowance >= 0 || renew();
  }

  void countBuild(long hostBytes) {
    buildBytes += hostBytes;
    long left = limit.hostBytesBeside(buildBytes);
    spend(hostLimit - left);
    hostLimit = left;
  }

  private boolean renew() {
    if (!isKnownToFit(0) || !headroom.isFree()) {
      return false;
    }
    grant();
    return true;
  }

  private void grant() {
    granted = Math.min(STEP_BYTES, room());
    allowance = granted;
  }

  /** Tells, without a census, whether the guest is at most {@code excess} over its limit. */
  private boolean isKnownToFit(long excess) {
    long spent = granted - allowance;
    granted = NO_GRANT;
    allowance = NO_GRANT;
    long used = usedOnHost();
    stockBound = Math.min(stockBound + spent, used);
    hostBound = Math.min(hostBound + spent, used);
    return room() + excess >= 0;
  }

  /** Tells for certain whether the guest is at most {@code excess} over its limit. */
  boolean fits(List<@Nullable Object[]> roots, long excess) {
    if (isKnownToFit(excess)) {
      return true;
    }
    adopt(new Census(modules, roots, /* exact= */ false));
    if (room() < limit.stockBytes() / 8) { // Otherwise the next census would come too soon.
      try {
        adopt(new Census(modules, roots, /* exact= */ true));
      } catch (OutOfMemoryError tooManyValues) {
        // The runtime has outgrown its part of the host's heap, so the rough count stands.
      }
    }
    return room() + excess >= 0;
  }

  private void adopt(Census census) {
    stockBound = census.stockBytes();
    hostBound = census.hostBytes();
  }

  private long room() {
    return Math.min(limit.stockBytes() - stockBound, hostLimit - hostBound);
  }

  /** Another thread's allocation may resize the heap between two of these calls. */
  private static long usedOnHost() {
    Runtime host = Runtime.getRuntime();
    long total = host.totalMemory();
    long free = host.freeMemory();
    return Math.max(total, host.totalMemory()) - free;
  }
}
