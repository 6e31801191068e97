# A damaged pack was served for good

**Found by** a model tester.

**Showed as.** After a bit changed in a pack's file, a lone node stayed ready, and a start got 0 of 20 entries in 40 s.

**Cause.** The kernel sends the file, so the node never saw its bytes again.

**Fix.** A node reads the segments that it has sent once more, and makes the pack anew if a checksum differs.

**Cost.** Up to 8 MiB of reads a second while packs are sent, on one more thread. Until the check comes to the damage, instances refuse the segment and ask again.

**Test.** `faults/disk/damaged-pack-is-served-for-good`, which failed without the fix.
