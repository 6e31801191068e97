# A node with only itself in `--peers` calls saved entries absent

**Found by** a model tester, at e054201. Open.

**Showed as.** A client that reaches only that node, of its three addresses, is told that a saved entry is absent. It then compiles for itself.

**Cause.** Answers to fetches and polls do not name their cluster, so [the rule for receipts](lone-replacement-passes-for-a-majority.md) cannot apply.

**Fix.** Not tried. The client could ask each address once for its cluster, before it believes an "absent".

**Test.** `faults/lone-replacement-calls-entries-absent`, an expected failure.
