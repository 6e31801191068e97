# A nearly full disk hung a node

**Found by:** a model tester, at e0f0cbc.

**Showed as:** After two restarts with 12 MB free, a node neither served nor exited, and could not apply a `retire`.

**Cause:** RocksDB stops writes at three tables in level 0, and retries for ever a compaction that has no room.

**Fix:** `Headroom` turns compactions off while they would not fit, which lifts that stop, and lends from the ballast what a start or a commit needs.
A commit that still takes a minute stops the node. A `Puller` with no room stores nothing, and reads on only for retirements.

**Cost:** Reads meet more tables while compactions are off. A node that has no room for what its peers have is not ready.

**Test:** `faults/disk/nearly-full-disk-hangs-the-node` and `faults/disk/full-node-is-mended-by-retire`.
