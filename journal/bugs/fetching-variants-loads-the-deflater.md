# Fetching variants loaded a class of the JDK

**Found by** `faults/seeding/dead-seeder-is-not-replaced`, in one full run.

**Showed as.** The agent's thread `fleetwarm-variants` loaded `Deflater`.

**Cause.** The client turns fetched entries into a segment, and used the deflater at level 0 for that.

**Fix.** `Segment` writes uncompressed blocks itself.

**Cost.** Those blocks are larger.

**Test.** `SegmentTest` checks the blocks. The case checks the loaded classes, but only some of its runs fetch variants.
