# `CacheAdmin.retire` believes a node with the wrong peers

**Found by** a model, while mending [the tool](lone-replacement-passes-a-retire.md). Open.

**Showed as.** With the two real nodes down, the call succeeds, and the real cluster keeps the build.

**Cause.** `RetireAttempt` takes the cluster's size from the answers.

**Fix.** Not tried. It could apply `PublishAttempt.isTheCluster`.

**Test.** `faults/library-retire-believes-a-lone-node`, an expected failure.
