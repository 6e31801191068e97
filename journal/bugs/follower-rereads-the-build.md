# A follower read the whole build again from a replaced node

**Found by** a model tester, at e0f0cbc.

**Showed as.** A follower's node died, and its next one had been replaced since its last answer. It got all 200 MB again, and a new entry only after 2.9 s.

**Cause.** Its bookmark had no position in the new node's log.

**Fix.** Until its first publish, a node notes where in which peer's log it found each batch (`Origins`). It skips the start of its log as far as the bookmark's positions in those logs cover it.
Pullers now keep a page's latest entries for last, so that one missed entry does not cut that short.

**Cost.** Up to 256 marks for each build, in memory. A follower still gets again what the node pulled from a peer that has itself restarted since the follower's last answer.

[A later fix](follower-rereads-after-a-busy-crash.md) has replaced the marks.

**Test.** `faults/cluster/follower-rereads-the-build` and `LateFollowersTest`. The simulation's readers check that nothing is skipped.
