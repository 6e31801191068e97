# A full node kept an unpinned release from being retired

**Found by** a model tester. [The change that defined a release](../a-release-defined-once.md) had caused it.

**Showed as.** A node that had restarted on a full disk missed an `unpin`. `retire` then called both builds of that release pinned, so they could make no room.

**Cause.** A node that could not pull a twin told the twin's pin as the build's own, with a number that nothing outbids.

**Fix.** Each node tells the number of each twin's pin or unpin, and the tool takes the highest. For the tools of earlier releases, a node still calls the build pinned if it can make sure.

**Test.** `faults/cluster/full-node-keeps-an-unpinned-release`, which failed before the fix.

**Cost.** An earlier tool is not told of a twin's pin by a node that is not ready.
