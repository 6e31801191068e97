# An error within `changed()` ends all watching

**Found by** a model tester.

**Showed as.** After a `StackOverflowError` within `Fact.changed()`, an embedder's ledger discarded no more code, so cached code could give an old value.

**Cause.** `Ledger.settle` took a book off `unsettled` before it was settled, and `Book.addStale` queued it again only if it had no stale cell.

**Fix.** Each step from a fact to a `discard` stays listed until it is done, and can be repeated. The next `changed()` of that fact, or the ledger's next round, does what an error left.
A `discard` that runs out of stack or heap is called again. Whatever one listener or ledger throws, the others are told. Any other error from a repeated check breaks its claim.

**Cost.** A fact has one more field. Code that was waiting for a claim when the error struck may never go in. The call that throws may not have discarded its code, as it has no room to, so the caller must repeat it.

**Test.** `faults/client/error-in-changed-ends-all-watching`, and four tests of errors in `LedgerTest`. In a one-off run that began a breaking change at each of the stack's last 60 frames and repeated it after an overflow, 1,169 of 3,000 tries left code in before the fix, and none after.
