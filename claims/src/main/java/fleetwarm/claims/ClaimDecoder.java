package fleetwarm.claims;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;

/** Reads back the kinds of claim that one runtime makes. */
public interface ClaimDecoder<W> {
  /**
   * Reads what {@link Claim#write} wrote.
   *
   * @throws MalformedException if the kind is unknown or the bytes are damaged
   */
  Claim<W> read(ByteReader in);
}
