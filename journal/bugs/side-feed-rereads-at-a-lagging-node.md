# The side feed brought the whole build from a node that had lagged

**Found by** a model reviewer, and by `LateFollowersTest` on overloaded cores.

**Showed as.** At a node that had just been replaced, or was still pulling, the feed beside a pack held the whole build. A new entry came after all of that.

**Cause.** That feed asks for what the node has stored lately, and what a node pulls is new only to it.

**Fix.** A node that has pulled over 2 MiB of the build in that time begins no side feed, so the client asks the next. A majority got each saved entry from its publisher.

**Cost.** If every node that is up has lagged so, new entries come only after the pack.

**What failed.** The test without a wait for lagging nodes still timed out in two of six runs on cores with about ten times their load. In runs traced at such a load the late entry came early,
and the time went to [starved nodes](starved-nodes-answer-late.md) that stalled in the pack, which then began again.

**Test.** `LateFollowersTest`, whose follower starts without waiting for a node that lags.
