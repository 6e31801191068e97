# Each slow node costs a fetch 0.2 s (no bug)

**Found by** an earlier review (K38).

**Shows as.** A fetch or a follower waits 100 ms for the first node and 200 ms for each further one, before it also asks the next. It leaves one that stalls in an answer after 200 ms.

**Why it is no bug.** [The promises](../../docs/guarantees.md) name this time. A minority of seven nodes is three, so those waits come to about 0.6 s of the 2 s, and no thread of the service waits meanwhile.
A node shows that it is slow only after a wait. To ask all at once would multiply a herd's downloads by the number of nodes.

**Test.** `SlowNodesTest` has a slow minority in a fetch, a pack and the feed.
