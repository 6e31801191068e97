# `CacheAdmin.retire` believed a node with the wrong peers

**Found by** a model, while mending [the tool](lone-replacement-passes-a-retire.md).

**Showed as.** With the two real nodes down, the call succeeded, and the real cluster kept the build.

**Cause.** `RetireAttempt` takes the cluster's size from the answers.

**Fix.** `Retirer` passes on only the answers of a cluster that `PublishAttempt.isTheCluster` accepts, and names the others in its error.

**Cost.** None.

**Test.** `faults/cluster/library-retire-believes-a-lone-node` and `MembershipTest`.
