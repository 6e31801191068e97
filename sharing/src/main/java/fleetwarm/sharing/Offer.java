package fleetwarm.sharing;

import fleetwarm.claims.ClaimSource;
import fleetwarm.codec.ByteReader;

/** An entry that another instance compiled, not yet checked or decoded. The inbox copies it. */
public interface Offer {
  String routine();

  /** The same number for all entries with this routine, code and claims. */
  long variant();

  /** Returns a new reader over what {@link Draft#payload} gave. */
  ByteReader payload();

  /** The table that {@link #parts} indexes. Offers that share a table return equal objects. */
  ClaimSource claims();

  /** The array is kept, and must not change. */
  int[] parts();
}
