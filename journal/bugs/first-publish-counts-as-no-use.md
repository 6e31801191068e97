# A build's only publish could count as no use

**Found by** a model, when the control of another case failed in two of ten runs.

**Showed as.** `retire --keep-last 1` chose the newer of two builds, each of which had had one publish.

**Cause.** The use was noted before the entry was durable. Once a second a node forgets the uses of empty builds, and that could fall in between.

**Fix.** A publish is noted again when it is answered.

**Cost.** None.

**Test.** `faults/cluster/first-publish-counts-as-no-use`, whose slow sync spans that second.
