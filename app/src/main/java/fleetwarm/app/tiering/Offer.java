package fleetwarm.app.tiering;

import fleetwarm.claims.ClaimSource;
import fleetwarm.codec.ByteReader;

/** An entry that another instance compiled, not yet checked or decoded. */
public interface Offer {
  /** The routine's name, followed by {@code @} and an instruction if the code enters at a loop. */
  String name();

  /** Returns a new reader over what {@link Payload#write} wrote. */
  ByteReader payload();

  /** The table that {@link #parts} indexes. Offers that share a table return the same object. */
  ClaimSource claims();

  int[] parts();

  /** Tells the cache whether the entry was of use here. */
  default void report(boolean useful) {}

  /**
   * Tells whether it came in the boot pack, which leaves variants out. The feed leaves out none.
   */
  default boolean isFromPack() {
    return true;
  }
}
