# A follower reread all that a crashed or lagging node had missed

**Found by** a model tester, trying to break [an earlier fix](follower-rereads-the-build.md).

**Showed as.** A follower moved to a node that had crashed during a publish, read 100 MB again, and got a new entry after 4.5 s. So did one at a node that had only lagged.

**Cause.** A node could skip only the start of its run's log, up to its first publish. One unread record before that, as after a crash, and it skipped nothing.

**Fix.** Each pulled batch is a record of its own, and `Origins` keeps its place in the peer's log. A follower's `Need` has a gap for each record that its bookmark covers there, wherever that stands.
An edition leaves out the gaps of the follower that it was made for, and serves only those who have them too.

**Cost.** The origins of the last 16,384 pulled records, in memory. A follower still gets again what the node pulled from a peer that has itself started since the follower's last answer.

**Test.** `faults/cluster/follower-rereads-after-a-busy-crash`, and `LateFollowersTest` for a node that lagged. Both simulations check that nothing is left out.
