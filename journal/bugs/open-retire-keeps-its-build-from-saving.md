# A retire that lost a member kept its build from saving

**Found by** a model's review. [A hung disk](hung-disk-leaves-a-retire-open.md) did the same.

**Showed as.** A member was paused, killed or cut off between its hold and the count of its vote. The others acknowledged no publish or pin of that build until it was back or replaced.

**Cause.** The missing member may have counted all votes and dropped the build, or may have no vote. The others could neither go on in the old epoch nor know that they might end it.

**Fix.** After 18 s, any confirmed majority settles the attempt in a [runoff](../runoffs.md).

**Cost.** Such a retire now mostly drops the build, where it used to fail once the member was back. The tool has always said that it may. From then on `revoke` needs its fingerprint, as for any retired build, where its name used to do until the member was back. A vote's message is about 90 bytes longer, and a runoff takes three or four commits on each node.

**Test.** `faults/cluster/open-retire-keeps-its-build-from-saving`, `VotesTest`, and the schedules of `SimulationTest` in which members vanish at a vote. Without runoffs, 284 of 600 of those failed.
