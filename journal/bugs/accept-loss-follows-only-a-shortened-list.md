# An accepted loss follows only a shortened list

A model wrote this second case for [another bug](accept-loss-waits-for-a-removed-member.md). A survivor must give up a member that was swapped out, and must keep one that its `--peers` never had.

Its first run, under a load of about 200, failed after the swap, and did not print why. Later runs passed, and it now prints the logs.

**Cost.** That fix adds 5 s to such a recovery.

**Test.** `faults/cluster/accept-loss-follows-only-a-shortened-list`.
