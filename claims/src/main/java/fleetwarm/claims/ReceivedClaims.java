package fleetwarm.claims;

import fleetwarm.codec.ByteReader;

/** Decodes the claims of a source, each when it is asked for. */
final class ReceivedClaims<W> implements Origin<W> {
  private final ClaimSource source;
  private final ClaimDecoder<W> decoder;

  ReceivedClaims(ClaimSource source, ClaimDecoder<W> decoder) {
    this.source = source;
    this.decoder = decoder;
  }

  @Override
  public int[] part(int partIndex) {
    return source.part(partIndex);
  }

  @Override
  public int partSize(int partIndex) {
    return source.partSize(partIndex);
  }

  @Override
  public Claim<W> claim(int claimIndex) {
    ByteReader in = source.claim(claimIndex);
    try {
      return decoder.read(in);
    } catch (RuntimeException e) {
      return new MalformedClaim<>(e);
    }
  }
}
