package fleetwarm.sharing;

import fleetwarm.claims.ClaimSet;

/** Code that was compiled here. Immutable: the transport's thread reads it too. */
public interface Compiled<W> {
  ClaimSet<W> claims();

  /** The bytes that other instances get from {@link Candidate#code}. */
  byte[] encode();
}
