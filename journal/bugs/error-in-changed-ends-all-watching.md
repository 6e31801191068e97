# An error within `changed()` ends all watching (open)

**Found by** a model tester.

**Shows as.** After a `StackOverflowError` within `Fact.changed()`, an embedder's ledger discards no more code, so cached code can give an old value.

**Cause.** `Ledger.settle` takes a book off `unsettled` before it is settled, and `Book.addStale` queues it again only if it has no stale cell.

**Left to try.** No fix was attempted: it was found too late to test one.

**Test.** `faults/error-in-changed-ends-all-watching`, which is expected to fail.
