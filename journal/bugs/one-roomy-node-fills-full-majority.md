# One node with room filled the disks of a full majority

**Found by:** a model tester, at e0f0cbc.

**Showed as:** With two of three nodes full, publishes went on being saved until those disks had no byte left, and a node exited.

**Cause:** The full nodes refused a batch, pulled it from the third, and acknowledged it at the next try, since they lacked nothing of it.

**Fix:** From 16 MiB past a limit a node refuses what it has pulled too, so a publisher stays at that batch. Pulling ends before the disk does (see
nearly-full-disk-hangs-the-node.md).

**Cost:** Each further publisher can still add one batch through the node with room.

**Test:** `faults/cluster/one-roomy-node-fills-full-majority`.
