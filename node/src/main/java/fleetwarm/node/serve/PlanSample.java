package fleetwarm.node.serve;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Enough of a {@link PackPlan} to tell whether another is much better. Reports never stop in a
 * rollout, and each moves a few of a large build's variants.
 */
final class PlanSample {
  private static final int SIZE = 512;

  /** A pack that lacks one in so many of the places, or has them in another rank, is stale. */
  private static final int PLACES_PER_LACK = 50;

  /** So is one that has one in so many in vain. */
  private static final int PLACES_PER_SURPLUS = 10;

  /** The lowest keys, so that two plans draw the same places. */
  private final long[] lowest;

  private final int places;

  /** Takes a random number for each place, which is the same in every plan that has the place. */
  PlanSample(long[] keys) {
    places = keys.length;
    lowest = LongStream.of(keys).sorted().limit(SIZE).toArray();
  }

  /** Whether a pack of this plan serves nearly as well as one of the other. */
  boolean willDoFor(PlanSample other) {
    long last = places > SIZE ? lowest[SIZE - 1] : Long.MAX_VALUE;
    long[] wanted = LongStream.of(other.lowest).filter(key -> key <= last).toArray();
    long lacking = LongStream.of(wanted).filter(k -> Arrays.binarySearch(lowest, k) < 0).count();
    return lacking * PLACES_PER_LACK <= wanted.length
        && (places - other.places) * PLACES_PER_SURPLUS <= places;
  }
}
