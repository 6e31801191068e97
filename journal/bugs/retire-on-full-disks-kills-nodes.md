# A retire on nearly full disks stopped every node

**Found by:** a model tester, at e0f0cbc.

**Showed as:** With 16 MiB free, `retire` succeeded, and then all nodes exited, again after each restart.

**Cause:** Freeing the room began with a flush and a compaction, which need room first. Their failure stopped the node.

**Fix:** Tables that hold nothing else are deleted first. The rest is compacted only if that fits, with the help of a `Ballast` file, and is otherwise
tried again later. Upkeep that runs out of room stops nothing.

**Cost:** The ballast takes as much disk as the store, up to 192 MiB.

**Test:** `faults/disk/retire-on-full-disks-kills-nodes`, which now also needs the disks to gain room, and `faults/disk/full-node-is-mended-by-retire`.
