# A failed retire's votes outlived a rollback, and dropped a pinned build

**Found by** a model tester.

**Showed as.** A retire failed with two votes open, and the nodes went back to e0f0cbc, where the build saved again and was pinned. The next upgrade stalled, and then dropped the build.

**Cause.** A vote promises that its node acknowledges no publish of the build. e0f0cbc keeps the votes on the disk, but knows no such promise.

**Fix.** Each run writes its id beside the votes, in the commit that begins it. A node forgets votes that its last run has not signed. As after a lost disk, it takes over only those that a majority still has,
and so no majority can have saved anything meanwhile.

**Cost.** One note at a start with an open vote. While a vote is open, a node that has gone back alone cannot read its upgraded peers' messages, as before.

**Test.** `faults/cluster/vote-outlives-a-rollback`.

The case first left the votes open by a hung disk, which [no longer does that](hung-disk-leaves-a-retire-open.md). It now pauses the member, and still fails on nodes that keep unsigned votes.
