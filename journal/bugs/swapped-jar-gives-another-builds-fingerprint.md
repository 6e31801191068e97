# A swapped jar gave another build's fingerprint

**Found by** a model tester, at e0f0cbc.

**Showed as.** An instance whose `current` link was set back while the cache was away took the other release's entries.

**Cause.** The files are read by name once a node answers, and only a later time of writing showed a swap.

**Fix.** `Start` notes the inode of each named path before the agent waits for a node. If one differs later, or the kernel's time of change shows that a file or link with code is newer than the JVM or that its folder was moved, the instance is a build of its own. A file that was only deleted from a folder is not noticed; the claims still keep out code that needs it.

**Cost.** Two `stat` calls for each entry at the start. A `chmod` or a new hard link in that time makes the instance cold too, but for [an open jar](touched-jar-stays-cold.md).

**What failed.** Noting the inodes alone: on a busy machine the link was set before the agent's thread had looked, in one run of three. So the links and folders on the way to each path are checked by their times too. And a folder's time of change alone does not show a move: see [written-log-makes-another-build](written-log-makes-another-build.md).

**Test.** `faults/fingerprint/swapped-jar-gives-another-builds-fingerprint`, and `FingerprintTest`.
