# Open in part: a herd stays at a slow node

**Found by** a model, by reading. It was a known issue without a case.

**Showed as.** 90 instances started during an outage of 2 s, and a node with a thin link came back first. They had their packs 9 to 22 s after the others were back.

**Cause.** In a herd, a download stays at its node for four times as long as its answer took, since moves add to the queues of busy nodes. The wait for an outage counted as such a queue. A revocation went unheard meanwhile, as the download blocked for half of that time at once.

**Fix.** After a late answer, the watch for revocations asks 0.2 s into the download, and not after 1 s. If its answer takes less than half as long as the first, the trial shrinks to match. A download now looks up every 0.1 s.

**Cost.** One small request more for an instance in a herd whose answer took over 0.25 s, and whose download takes between 0.2 and 1 s. 800 clients of five nodes on one core had their packs in 7.8 to 8.0 s with a first version, and in 7.4 to 8.4 s without. Trusting any answer within 0.3 s as well was left out: with it they made twice the requests. The case fails without the fix.

**What stayed.** After the outage the packs then took 1.2 to 2.0 s. With no outage they took up to 2.7 s in some runs, as they had taken 2.3 s before the fix. Probably the first answer then takes about half a second, and the second is not twice as quick. That was not traced on idle cores. [A trial now lasts as long as another node takes to answer](../following-as-a-machine.md#leaving-a-slow-node).

**What failed.** [Ending a trial early](../patches/leave-a-steady-trickle-early.patch) if the node sends without a pause but hopelessly slowly. On three busy cores and with no outage, the last pack took 1.0 to 2.2 s with it and 1.1 to 2.3 s without, in six runs each. After the outage it once took 4.4 s with it.

**Test.** `FollowingTest` holds the rule. `faults/deadlines/herd-stays-at-a-slow-node` still fails on crowded cores.
