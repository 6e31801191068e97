package fleetwarm.claims;

/** How a claim stands in this process. It only moves forward: not yet, holds, broken. */
public enum Verdict {
  /** True now. */
  HOLDS,
  /** Not true now, but it may become so. */
  NOT_YET,
  /** False for the rest of this process. */
  BROKEN
}
