# A retire freed nothing on a node that pulling had filled

**Found by** a model tester, who was trying to break the fixes for retiring and full disks.

**Showed as.** After 41 of 42 small builds were retired, the store of the node with the fullest disk stayed at 200 MB.

**Cause.** With compactions off the node pulled on into level 0, until rewriting that level needed more than free room and ballast together. That need went by what a compaction reads, though it writes only what is not retired.

**Fix.** `Headroom` counts only the bytes outside deleted ranges, and ends pulling while level 0 can still be rewritten.

**Cost.** A node on a nearly full disk stops pulling, and so being ready, with more room left than before.

**Test.** `faults/cluster/retire-frees-nothing-after-pulls`.
