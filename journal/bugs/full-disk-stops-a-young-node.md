# A node that had stopped early could not start on a full disk

**Found by** a model tester, at 5a990681.

**Showed as.** A node was stopped in its first 5 s, and its disk filled. The next start failed with "No space left on device".

**Cause.** On a roomy disk, a new node put off reserving the room for RocksDB's library.

**Fix.** That delay is gone. The first round of upkeep reserves all of it.

**Cost.** Each new node writes 21 MiB at once.

**Test.** `faults/disk/full-disk-stops-a-young-node`.
