# The side feed brought the whole build from a node that had lagged

**Found by** a model reviewer, and by `LateFollowersTest` on overloaded cores.

**Showed as.** At a node that had just been replaced, or was still pulling, the feed beside a pack held the whole build. A new entry came after all of that.

**Cause.** That feed asks for what the node has stored lately, and what a node pulls is new only to it.

**Fix.** A node that has pulled over 2 MiB of the build in that time begins no side feed, so the client asks the next. A majority got each saved entry from its publisher.

**Cost.** If every node that is up has lagged so since the follower began, new entries come only after the pack. One that begins after a rolling restart is refused by none.

**What failed.** The test of a large pack still timed out in two of six, and later three of ten, runs on cores with about ten times their load. In traced runs the late entry came before the pack's end.
The 30 s went to [starved nodes](starved-nodes-answer-late.md): all three were still compressing their 32 MB, and the test's process got about a quarter of a core in one trace.
A follower that waits for a slice asks the next node too, whose chain is another, and so [starts over](broken-download-starts-over.md): it read 60 and 89 MB. The test is unchanged.

**Test.** `LateFollowersTest`, whose follower starts without waiting for a node that lags. Another of its tests asks each node after a rolling restart.
