# After a restart the ballast took the room that a retire had freed

**Found by** a model tester, trying to break [an earlier fix](ballast-takes-the-freed-room.md).

**Showed as.** A node with a short ballast had 538 MiB free after a retire. It restarted, and was full again after 2 MB of publishes.

**Cause.** That the ballast had met a full disk was known only in memory.

**Fix.** The empty file `ballast.short` says so until the ballast is whole.

**Cost.** A restart no longer lets a short ballast grow below 768 MiB free.

**Test.** `faults/disk/ballast-takes-the-freed-room-at-a-restart`.
