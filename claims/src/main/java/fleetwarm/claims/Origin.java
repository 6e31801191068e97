package fleetwarm.claims;

/** Where a book's claims and parts come from. All methods throw for an unknown index. */
interface Origin<W> {
  int[] part(int partIndex);

  int partSize(int partIndex);

  Claim<W> claim(int claimIndex);
}
