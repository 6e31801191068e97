# A spoilt key file showed in no metric

**Found by** a model tester, at 5a990681.

**Showed as.** With an empty key file, or one with a byte order mark, the nodes counted neither an instance nor a plain start.

**Cause.** That of [a bad key file](bad-key-file-goes-uncounted.md).

**Fix.** The same: the agent counts each start whose key it cannot read.

**Cost.** None more.

**Test.** `faults/keys/spoilt-key-file-shows-in-no-metric`.
