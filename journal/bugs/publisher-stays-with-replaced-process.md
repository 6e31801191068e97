# A publisher stayed with a replaced process

**Found by** a model tester.

**Showed as.** A node was cut off from its peers and replaced, and its old process ran on. With one more node down, a publisher that had run since before saved nothing, although a majority was ready.

**Cause.** The old process still acknowledged. Its receipts rightly did not count, but the retries kept its connection open, so the name was never looked up again.

**Fix.** An attempt that does not save closes the connection of each receipt that another shows to be outdated.

**Cost.** One new connection for each such attempt, while the name still leads to the old process.

**Test.** `faults/cluster/publisher-stays-with-replaced-process`.
