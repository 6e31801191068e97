# Entries that were left for the budget were never fetched

**Found by** a model tester, at e0f0cbc.

**Showed as.** Five wanted, saved routines stayed without code.

**Cause.** `SegmentReader` only counted what it left out, and marks were read only when a routine came to be wanted. A request during the first download was dropped, as the cache did not yet count as reachable.

**Fix.** The reader names the routines, and `requestVariants` reads the mark too. Requests are dropped only while the cache is known to be away.

**Cost.** None.

**Test.** `faults/client/left-entries-never-fetched`.
