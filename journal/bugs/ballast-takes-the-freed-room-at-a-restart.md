# After a restart the ballast takes the room that a retire freed

**Found by** a model tester, trying to break [an earlier fix](ballast-takes-the-freed-room.md). Open.

**Showed as.** A node with a short ballast had 538 MiB free after a retire. It restarted, and was full again after 2 MB of publishes.

**Cause.** `Ballast.hasMetAFullDisk` lives only in memory.

**Fix.** Not tried. The mark could lie in the data folder.

**Test.** `faults/ballast-takes-the-freed-room-at-a-restart`, an expected failure.
