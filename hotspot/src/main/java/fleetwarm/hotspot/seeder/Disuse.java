package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.vm.LongMap;

/**
 * Tells which lukewarm methods the service has stopped calling, since all their callers have
 * inlined them or only a boot needs them. Samples cannot tell: hundreds of methods that are too
 * rare for those take a twelfth of the time together. See journal/inheriting-profiles.md.
 */
final class Disuse {
  /** A service without traffic calls nothing, so the others must have had so many calls. */
  static final long ENOUGH_CALLS = 100_000;

  private static final class Count {
    final long first;
    long latest;

    Count(long calls) {
      first = calls;
      latest = calls;
    }
  }

  private final LongMap<Count> counts = new LongMap<>();
  private long traffic;

  /**
   * Hears of all the calls so far of a method that has no code of C2's, and tells whether it has
   * had any since the first count.
   *
   * @param isTraffic whether only the service can have made them, and none of our threads
   */
  boolean count(long method, long calls, boolean isTraffic) {
    Count count = counts.get(method);
    if (count == null) {
      if (!hasSeenEnough()) {
        counts.put(method, new Count(calls));
      }
    } else {
      traffic += isTraffic ? calls - count.latest : 0;
      count.latest = calls;
    }
    return count != null && calls > count.first;
  }

  boolean hasSeenEnough() {
    return traffic >= ENOUGH_CALLS;
  }

  boolean has(long method, long calls) {
    Count count = counts.get(method);
    return hasSeenEnough() && count != null && count.first == calls;
  }
}
