# Retiring an old release's name dropped the running one

**Found by** a model tester, at e0f0cbc.

**Showed as.** Two releases differed only in a resource. `retire` of the older name dropped the entries of the newer.

**Cause.** They are one build with two names, and the tool took a build by any of its names.

**Fix.** It refuses a name of a build that has several, and lists them with the fingerprint. That goes for the latest name too, which is not the one that runs after a rollback.

**Cost.** Such a build is retired by its fingerprint, or by its last use.

**Test.** `faults/cluster/retire-old-name-drops-live-release` and `PipelineTest`.
