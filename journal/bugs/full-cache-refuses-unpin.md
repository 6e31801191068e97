# A full cache refused the unpin that a retire needed

**Found by** a model tester, who was trying to break the fixes for retiring and full disks.

**Showed as.** With 48 MiB free, `unpin` said "retire a build to make room", and `retire` said "is pinned".

**Cause.** Notes were taken only while 64 MiB were free.

**Fix.** Pins and unpins are always taken, out of the ballast if need be.

**Cost.** None.

**Test.** `faults/cluster/full-cache-refuses-unpin`.
