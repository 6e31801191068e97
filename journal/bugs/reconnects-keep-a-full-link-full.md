# Followers' reconnects kept full links full

**Found by** a model, in [the trial on separate machines](../the-cache-at-its-limits.md).

**Showed as.** Five nodes served 34,800 followers calmly. Two were cut off for 30 s. Five minutes later, most followers still had no news and most starts no pack, though no node used five of its eight cores.

**Cause.** Behind a full link's queue every answer takes a second or more, and no round between the peers is prompt enough for a heartbeat. So each poll fell silent, and its follower called two more nodes. It gave each connection up after 0.2 s, and made it again. That was about two connections a second for each follower, and kept the links full. The budget did not help, since a follower may always ask one node more than a minority.

**Fix.** `Caution`. Once one node more than a minority has been late, a follower makes short polls on the connection that it has, and allows four of them twice the last lag. Then it asks the others again, with one connection each. A prompt answer or a lost race ends that.

**Test.** `CautionTest`, and by hand `faults/cluster/reconnects-keep-a-full-link-full`, in which `tc` narrows the links. At 74232d59 they were still full after a minute, and now have room after 20 s.

**Cost.** If a follower's own node stays late or dies just as the others become prompt, it can stay there for four late polls, or wait up to 8.5 s for one.

**What is left.** Clients of 160ad050 have no caution. Nor has a follower that cannot connect within 3 s: it cannot tell that from an outage, after which it must be back within 2 s. So 58,000 followers, which these links never served calmly, kept them full.
