package fleetwarm.app;

import fleetwarm.runtime.HeapLimit;
import fleetwarm.sharing.cli.UsageException;
import org.jspecify.annotations.Nullable;

/** Reads the {@code -Xmx} of {@code FLEETWARM_JAVA_OPTS}, which the launcher keeps from the JVM. */
final class GuestHeap {
  static final String PROPERTY = "fleetwarm.guest.heap";

  private static final long LEAST_BYTES = 1 << 20;

  private GuestHeap() {}

  static HeapLimit limit(@Nullable String size) throws UsageException {
    if (size == null) {
      return HeapLimit.standard();
    }
    long bytes = size.isEmpty() ? 0 : bytes(size);
    if (bytes < LEAST_BYTES) {
      throw new UsageException(
          "-Xmx" + size + " in FLEETWARM_JAVA_OPTS must be a size of 1m or more, as in -Xmx512m");
    }
    return HeapLimit.of(bytes);
  }

  /** Returns 0 for what is no size. */
  private static long bytes(String size) {
    int last = size.length() - 1;
    int unit = "kmgt".indexOf(Character.toLowerCase(size.charAt(last))) + 1;
    try {
      long count = Long.parseLong(unit == 0 ? size : size.substring(0, last));
      return Math.multiplyExact(count, 1L << (10 * unit));
    } catch (NumberFormatException | ArithmeticException e) {
      return 0;
    }
  }
}
