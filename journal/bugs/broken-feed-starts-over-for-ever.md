# A feed whose connections kept breaking started over for ever

**Found by** a model tester, at 160ad050.

**Showed as.** Each connection broke after 1.5 MB, and an instance had 6 MB from several seeders to catch up on. It read over 60 MB in 60 s and never got to the end, in 3 of 3 runs.

**Cause.** A follower's position moves only at an answer's end. After a break it went to the next node, which had the entries in another order, did not know its chain, and started over.

**Fix.** If a connection ends after its answer has brought a segment, the follower asks the same node again, which goes on from that segment. It leaves as before if that node stalls, fails, or has started over twice in a row.

Positions in the middle of an answer would also work across nodes. A position speaks of every member's log, and a node knows its peers' positions only for whole views, so that needs a new index. It was not built. A follower now [tells the next node what it has](../the-rest-of-a-download.md).

**Cost.** A node that dies in the middle of an answer is called once more.

**Test.** `faults/client/broken-feed-starts-over-for-ever`, and `FollowingTest.feed_connectionsBreak...`.
