# Measuring a publish's claims expanded them on the replica's thread

**Found by** a model reviewer, by reading. It has not been shown on a running node.

**Showed as.** A part of 5 kB can stand for 2 MB of claims, and a publish can name thousands. The thread that answers peers and reads would copy all of that.

**Cause.** [`ClaimSizes`](stored-parts-pass-the-claim-limit.md) decoded each part only to add up the lengths.

**Fix.** `PartChunk.decodedSize` checks and adds them in one pass over the chunk, and copies nothing.

**Cost.** None. That pass stays on the thread, and is bounded by the bytes of the parts themselves.

**Test.** `DecoderFuzzTest` bounds what it allocates.
