package fleetwarm.lab.compare;

/** What a comparison does, and so what a {@link Reading} can be of. */
enum Step {
  /** Its value is the seconds that the seeder took. */
  SEED,
  /** A timed start, and then its pair. */
  START,
  /** A plain start whose compilers had more cores, so that only its steady state counts. */
  TWIN,
  /** Its value is in seconds. */
  FLOOR,
  /** Its value is the p99 of a young instance, in milliseconds. */
  LATENCY,
  /** Its value is the live heap of a twin after all its pairs, in megabytes. */
  HEAP,
  /** It voids the figures of its variant. */
  FAILURE
}
