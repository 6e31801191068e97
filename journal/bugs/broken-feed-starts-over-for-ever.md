# On links that break after 1.5 MB, a running instance never gets through a larger burst of entries, nor any that are saved later (open)

**Found by** a model tester, at 160ad050.

C7, B7, J15. Cold for good: a running instance never gets saved entries. This is worse than the known `broken-download-starts-over`, which only costs time.

Trigger: each connection breaks after 1.5 MB, and the instance has 6 MB from several seeders to catch up on. It read over 60 MB in 60 s, and got nothing that was saved later. A new instance on the same links got all in 2 s, since packs go on at another node.

Cause: a position moves only at an answer's end (`Following.finish`), and `Turn.feed` sends the whole backlog as one answer. After each break `Following.failOver` goes to the next node. That stored the entries in another order, does not know the chain, and starts over. The follower keeps only its last chain.

3 of 3 with three seeders, control 0 of 3.

**Test.** `faults/client/broken-feed-starts-over-for-ever`, an expected failure.
