# A retire stopped every node whose disk was out of inodes

**Found by** a model tester.

**Showed as.** With gigabytes free but no inode, the nodes asked for a retire. That stopped all three with `a write failed`, and they did not always start again.

**Cause.** The node held room only in bytes. Freeing a build flushes, which makes two files, and RocksDB refuses all writes after that has failed.

**Fix.** `SpareFiles` holds 96 empty files, gives up 32 before a start, a flush or a compaction, and takes them back when the store is idle. A node that cannot hold 32 counts as full.

**Cost.** 97 inodes. A program that takes each inode as it is freed can still make a write fail. A node that is full for want of inodes speaks of bytes.

**Test.** `faults/disk/retire-without-inodes-kills-nodes`.
