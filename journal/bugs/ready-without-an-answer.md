# No bug of a node: `ready` for 22 s without an answer

**Found by** a model tester, once, in the `twin` fault of `faults/lib/cluster` on an overloaded machine.

**Showed as.** The checker saw `/ready` say 200 for 22 s in which no fetch from that member was answered.

**Cause.** The two went to different processes. The fault points the member's name at a new process, so fetches went there, while `/ready` was still asked of the old one. That is rightly ready until its peers
have heard from the new one. Pausing the new process for 26 s at its start gave the same report. The first run's record is lost, so that this was its cause is inferred.

**Fix.** The rig asks `/ready` of the process that the name leads to.

**Cost.** None.

**Test.** The `twin` fault with that pause, which then passed. The fault still checks that the old process stops serving.
