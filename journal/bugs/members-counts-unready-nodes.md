# `members` counted nodes that were not ready

**Found by** a model tester, at 5a990681.

**Showed as.** A healthy node was removed beside two that lacked files, and nothing was saved afterwards.

**Cause.** A node told the tool only that it had once been confirmed.

**Fix.** It tells its present standing. Before each step a majority of the next members must also say that they keep up with each other. See [a change is tried first](../a-change-is-tried-first.md).

**Cost.** One more exchange for each step.

**Test.** `faults/cluster/members-counts-unready-nodes`.
