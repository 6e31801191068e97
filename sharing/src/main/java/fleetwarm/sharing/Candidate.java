package fleetwarm.sharing;

import fleetwarm.claims.Ticket;
import fleetwarm.codec.ByteReader;

/** One piece of code for a wanted routine, local or cached, as its runtime sees it. */
public interface Candidate<W> {
  boolean isFromCache();

  /** See {@link Grade}. */
  int grade();

  /**
   * During an install of cached code: a new reader over what {@link Compiled#encode} gave. Off the
   * heap each call makes a copy.
   */
  ByteReader code();

  /** During an install of local code: what the runtime submitted. */
  Compiled<W> local();

  /** Its claims. Only for code that is being installed, or is installed and has not rested. */
  Ticket<W> ticket();
}
