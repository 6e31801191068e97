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

  /**
   * A young service still loads a class now and then, and our threads use the JDK too. So a method
   * of the JDK's is in use only once its calls have grown by one part in so many, or by so many in
   * all.
   */
  private static final int STRAY_SHARE = 100;

  private static final int STRAY_CALLS = 20;

  private static final class Count {
    /** With more calls, it is in use. */
    final long most;

    long latest;

    Count(long calls, boolean isTraffic) {
      most = calls + (isTraffic ? 0 : Math.min(calls / STRAY_SHARE, STRAY_CALLS));
      latest = calls;
    }
  }

  private final LongMap<Count> counts = new LongMap<>();
  private long traffic;

  /**
   * Hears of all the calls so far of a method that has no code of C2's, and tells whether it has
   * been in use since the first count.
   *
   * @param isTraffic whether only the service can have made them, and none of our threads
   */
  boolean count(long method, long calls, boolean isTraffic) {
    Count count = counts.get(method);
    if (count == null) {
      if (!hasSeenEnough()) {
        counts.put(method, new Count(calls, isTraffic));
      }
    } else {
      traffic += isTraffic ? calls - count.latest : 0;
      count.latest = calls;
    }
    return count != null && calls > count.most;
  }

  boolean hasSeenEnough() {
    return traffic >= ENOUGH_CALLS;
  }

  boolean has(long method, long calls) {
    Count count = counts.get(method);
    return hasSeenEnough() && count != null && calls <= count.most;
  }
}
