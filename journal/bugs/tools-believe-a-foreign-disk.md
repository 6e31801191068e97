# The tools believed a node on another cluster's disk

**Found by** a model tester, at e0f0cbc.

**Showed as.** One node came back with the volume of an earlier cluster. `retire` dropped a pinned build, and `await` passed for a build that the cluster lacked.

**Cause.** The tools merged the builds of every node that answered.

**Fix.** They take builds only from the cluster with the most ready members, and `status` warns of the rest. `pin` and `retire` refuse if ready nodes of several clusters answer.

**Cost.** None.

**Test.** `faults/cluster/tools-believe-a-foreign-disk`.
