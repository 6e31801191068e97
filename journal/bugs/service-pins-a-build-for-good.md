# A service pinned a build for good

**Found by** a model tester.

**Showed as.** After a pin with the number 2^63-1, `unpin` passed and the build stayed pinned.

**Cause.** Nodes took any number, and the next one overflowed.

**Fix.** A node takes a latch's number only up to 65,536 past the highest that it has. A stored number past 10^18 counts as 0 or 1, so it keeps its meaning and the next change outbids it.

**Cost.** None.

**Test.** `faults/keys/service-pins-a-build-for-good`, and `NotesTest`.
