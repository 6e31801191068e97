# A full node keeps an unpinned release (open)

**Found by** a model tester, at 283137fb. 642e7c48 does not have it.

**Shows as.** A pinned release has two builds. One node's disk fills, and both get more code while that node is being restarted. `unpin` exits with 0, and `status` shows no pin. Yet each `retire` of the release fails with "is pinned". A release of one build is retired in the same state.

**Cause.** The node cannot catch up, so it takes no publish, and has no room to copy up to the unpins. It still has both pins. `Pins.shareIfAnyStays` asks for a complete view of the other build, is refused, and answers with a pin that outbids every other node. So each build holds the other. The node's stale pin of the build itself does no harm, as the others' higher number outbids it.

**Test.** `faults/cluster/full-node-keeps-an-unpinned-release`, an expected failure.
