# An accepted loss waited for removed members

**Found by** a model, by reading.

**Showed as.** Five nodes shrank to three while one was down, and the other two lost their disks. With `--accept-loss`, none became ready.

**Cause.** No disk recorded the removal, so the survivor needed a majority of its old members.

**Fix.** Only the operator knows of the removal. A survivor with `--accept-loss` now goes over to its own `--peers` if all on that list answer, most are empty, and those left out have never answered it (`LostRemovals`). Those must be a minority, so they cannot go on as a second cluster. They must also have been in an earlier `--peers` of this node, since a list may only lag behind an addition.

**Cost.** 5 s more for such a recovery. If a majority was removed, or the survivor never listed the member, the longer way of docs/repairs.md is still needed.

**Test.** `faults/cluster/accept-loss-waits-for-a-removed-member`, which failed without the fix. `cluster/accept-loss-follows-only-a-shortened-list` has a swap of members, and a list that lags.
