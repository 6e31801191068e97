# A follower rereads all that a crashed node missed

**Found by** a model tester, trying to break [an earlier fix](follower-rereads-the-build.md). Open.

**Showed as.** A follower moved to a node that had crashed during a publish, read 100 MB again, and got a new entry after 4.5 s.

**Cause.** The peers had not read the last records of that node's old run, so `Origins.extend` gives up on all marks.

**Fix.** Not tried. The node could send those few records, and then skip to the mark.

**Test.** `faults/follower-rereads-after-a-busy-crash`, an expected failure.
