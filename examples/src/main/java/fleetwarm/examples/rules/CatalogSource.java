package fleetwarm.examples.rules;

import fleetwarm.claims.ClaimSource;
import fleetwarm.codec.ByteReader;
import fleetwarm.protocol.Catalog;

/** Joins the client to the ledger, which know nothing of each other. */
record CatalogSource(Catalog catalog) implements ClaimSource {
  @Override
  public int[] part(int partIndex) {
    return catalog.part(partIndex);
  }

  @Override
  public ByteReader claim(int claimIndex) {
    return catalog.claim(claimIndex);
  }
}
