# While their disks stall, nodes keep every poll that a follower has given up, until their heaps are full (open)

**Found by** a model tester, at 160ad050.

**Promise:** C24 (past its queues a node says "busy", within its memory). **Severity:** crash of a majority.

**Trigger:** the syncs of three nodes hang under 14,000 idle followers. They end with `OutOfMemoryError` after 40 to 50 s, before the minute at which they would give up on the disk.

**Cause:** `Standing.STALLED` still `serves()`, so `Replica.view` puts each beat's polls into `Store.whenDurable`, which has no bound. Followers give up and dial again. A closed connection frees its place, but its poll keeps 3.3 KB: about 16 KB for each follower in 40 s.

**Scale:** the nodes have 512 MB, half of what is promised to suffice, and 13,800 of their 50,000 connections (`ulimit -n` 20,000). By extrapolation, 1 GB ends at about 27,000 followers.

**Seen:** 2 of 2 (three nodes, then two). With 12,000 followers the nodes lived, but saved nothing 10 s later. 7,000 recovered with 1 GB.

**Test.** `faults/cluster/stalled-disks-pile-up-abandoned-polls`, an expected failure.
