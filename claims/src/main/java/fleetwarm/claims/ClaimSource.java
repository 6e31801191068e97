package fleetwarm.claims;

import fleetwarm.codec.ByteReader;

/**
 * Received claims and parts, each standing once, numbered densely from zero. It may grow, but what
 * an index means never changes. All methods throw for an index that stands for nothing.
 */
public interface ClaimSource {
  /** The indexes of a part's claims. The ledger may keep the array, and never writes it. */
  int[] part(int partIndex);

  default int partSize(int partIndex) {
    return part(partIndex).length;
  }

  /** A new reader, at the start of one encoded claim. */
  ByteReader claim(int claimIndex);
}
