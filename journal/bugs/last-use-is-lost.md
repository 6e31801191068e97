# last-use-is-lost (open)

**Found by** a model.

**Shows as.** A use that only a cut-off node has seen is lost when that node is replaced, so retire --unused-for drops a build that was just used.

Class: L (a build that was just used is dropped)

Takes: an ordinary fault (a node is cut off from its peers with an instance, and is then replaced)

Promise: O10, `retire --unused-for` drops only what is asked; docs/retiring.md: asking a node that is not ready counts as a use

Shows: the known fault of this name. An instance follows the cut-off node for 3 s, and ends. After that node is replaced, `retire --unused-for` drops the build, with a time that is 12 s longer than the age of that use. 2 runs of 2. If the node comes back instead, the build stays.

Cause: node/serve/Usage.java, `touch`, and node/replica/Gossip.java: only the node that was asked knows of a use until it reaches a peer. `retire` does not allow for a member that has lost its disk within the given time.

Same mistake: `expire` and `--keep-last`. A node that has nothing of the build yet was not tried.

Tried: by reasoning only. The use is on the lost disk alone, and the other members cannot tell a node that was cut off from one that was down. So the one sound rule counts every build as used when a member is replaced. `cluster/copying-counts-as-use` and `cluster/retire-drops-build-used-last` forbid that, and with it nothing would expire where nodes are replaced more often than the policy's time.

**Fix.** None yet.

**Test.** `faults/cluster/last-use-is-lost`, which is expected to fail.
