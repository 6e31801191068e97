# A node with only itself in `--peers` called saved entries absent

**Found by** a model tester, at e054201.

**Showed as.** A client that reached only that node, of its three addresses, was told that a saved entry is absent. A follower that began there stayed there, cold, although the real nodes were up.

**Cause.** Answers to fetches and polls did not name their cluster, so [the rule for receipts](lone-replacement-passes-for-a-majority.md) could not apply.

**Fix.** A node names its cluster's size in a header of each answer, and `Strays` holds reads to that rule. Such a node counts as one that has failed, so the next is asked.
A header keeps the messages as they are, for clients of earlier releases. It is not sealed: who can change it can also drop the answer, and to strip it only brings this bug back.

**Cost.** 22 bytes an answer. A cluster among more dead addresses than it has nodes now serves no reads, as it saves nothing. A lone node of an earlier release sends no header, and is still believed.

**Test.** `faults/cluster/lone-replacement-calls-entries-absent` and `MembershipTest`.
