# `status` counted an instance at each node that it was asking

**Found by** a run of all checks, in which `WarmthTest.status_instancesInSeveralStates...` counted seven instances of five just after a node's stop.

**Cause.** Each node counted its own followers, and the tool added the counts. A follower whose node is silent asks others meanwhile, and one that is cut off leaves its connection behind for 21 s.

**Fix.** A node lists its followers by id, with the age of each one's poll. The tool counts an instance at the node that has heard from it last. A node of an earlier release is still asked for its counts.

**Cost.** The answer has about 12 bytes for each follower, in place of a count for each state.

**Left.** The nodes answer at different moments, so an instance that moves just then can be missed.

**Test.** `WarmthTest.status_instanceHasPolledAtEveryNode_countsItOnceInItsLastState`, which also shows that all three nodes list the instance. The test that failed is unchanged.

## Again

Under `checks.stall` the same test once counted four instances of five, which is the limit above. It had waited for the right counts in the text, and then asked once more for JSON. It now waits for those as it does for the text, and also checks their total.
