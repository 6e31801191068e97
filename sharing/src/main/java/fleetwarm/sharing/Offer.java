package fleetwarm.sharing;

import fleetwarm.claims.ClaimSource;
import fleetwarm.codec.ByteReader;

/** An entry that another instance compiled, not yet checked or decoded. Immutable. */
public interface Offer {
  String routine();

  /** The same number for all entries with this routine, code and claims. */
  long variant();

  /** Returns a new reader over what {@link Draft#payload} gave. */
  ByteReader payload();

  /** The table that {@link #parts} indexes. Offers that share a table return equal objects. */
  ClaimSource claims();

  int[] parts();
}
