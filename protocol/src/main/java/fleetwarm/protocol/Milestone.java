package fleetwarm.protocol;

/** What happens to a build that the nodes put in order. The names are part of the format. */
public enum Milestone {
  /** Its first code was saved. */
  SAVED,
  /** It got a name. */
  NAMED,
  /** A named seeder told of its run. */
  SEEDED,
  /** A build with its code had been retired. It has no stamp, and its number is 1. */
  RETURNED
}
