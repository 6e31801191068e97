# A node trusts a copy of its manifest (open)

**Found by** a model tester.

**Shows as.** After its deleted manifest is put back as a copy, a node says ready again and acknowledges saves that its next start drops.

**Cause.** `Inventory` asks only whether a name exists.

**Left to try.** Compare the manifest's inode.

**Test.** `faults/manifest-put-back-acknowledges-saves`, which is expected to fail.
