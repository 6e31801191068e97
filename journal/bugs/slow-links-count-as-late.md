# Slow links counted as overload

**Found by** a model, by reading.

**Showed as.** If a majority's links took over 0.3 s, the nodes let in only 2 MiB of publishes a second, though they were idle.

**Cause.** Any wait of 0.3 s for the peers counted as a late feed.

**Fix.** `FeedLag` remembers the quickest such wait of the last half minute or so, and allows four times that on top. A peer's own round trip would not do, as it includes that peer's queues.

**Cost.** If every wait for the peers is long for a whole minute, only the waits in the node's own channels still slow the publishers.

**Test.** `PacingTest.links_thatAreOnlySlow...`.
