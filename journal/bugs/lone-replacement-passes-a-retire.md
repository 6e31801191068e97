# A node with the wrong peers let `retire` succeed

**Found by** a model tester.

**Showed as.** A replacement had only itself in `--peers`. With the two real nodes down, `retire` exited with 0, and the real cluster kept the build.

**Cause.** The tools took the size of the cluster from that node's answer.

**Fix.** `Survey` applies the rule that publishes have: a cluster counts only if it is large enough to have most of the addresses, or has answered at most of them.
`CacheAdmin.retire` has [its own check](library-retire-believes-a-lone-node.md).

**Cost.** None.

**Test.** `faults/cluster/lone-replacement-passes-a-retire`.
