# Open in part: a herd stays at a slow node

**Found by** a model, by reading. It was a known issue without a case.

**Showed as.** 90 instances started during an outage of 2 s, and a node with a thin link came back first. They had their packs 9 to 22 s after the others were back.

**Cause.** In a herd, a download stays at its node for four times as long as its answer took, since moves add to the queues of busy nodes. The wait for an outage counted as such a queue. A revocation went unheard meanwhile, as the download blocked for half of that time at once.

**Fix.** After a late answer, the watch for revocations asks 0.2 s into the download, and not after 1 s. If its answer takes less than half as long as the first, the trial shrinks to match. A download now looks up every 0.1 s.

**Cost.** One small request more for an instance in a herd whose answer took over 0.25 s, and whose download takes between 0.2 and 1 s. 800 clients of five nodes on one core had their packs in 7.8 to 8.0 s with a first version, and in 7.4 to 8.4 s without. Trusting any answer within 0.3 s as well was left out: with it they made twice the requests. The case fails without the fix.

**What stayed.** After the outage the packs then took 1.2 to 2.0 s. With no outage they took up to 2.7 s in some runs, as they had taken 2.3 s before the fix. Probably the first answer then takes about half a second, and the second is not twice as quick. That was not traced on idle cores. [A trial now lasts as long as another node takes to answer](../following-as-a-machine.md#leaving-a-slow-node).

**What failed.** [Ending a trial early](../patches/leave-a-steady-trickle-early.patch) if the node sends without a pause but hopelessly slowly. On three busy cores and with no outage, the last pack took 1.0 to 2.2 s with it and 1.1 to 2.3 s without, in six runs each. After the outage it once took 4.4 s with it.

**Traced at last.** On crowded cores every answer took 0.4 to 3.8 s, from the sound nodes too, since the nodes, the proxy and the herd's JVM all waited for a core. A follower at the slow node waited for three answers in a row: its first, a side poll's, and the next node's.

**Second fix.** A steady trickle whose rest would take as long as three answers now ends the trial after one tick, so the side poll's answer is not waited for. It is the idea that had failed before, whose gain the crowded cores had hidden. These are the last packs of five alternating runs, in ms, on five cores at a raised priority.

| | No outage | After the outage |
| --- | --- | --- |
| Before | 566, 396, 586, 727, 380 | 1,066, 894, 1,178, 823, 1,202 |
| After | 421, 534, 525, 563, 409 | 985, 853, 867, 820, 811 |

A herd whose links are all full may now make its first moves one answer's time sooner. That was not timed.

**Why it stays open.** Without that priority, at a load of about 200 on 32 cores, the packs took 2.1 to 7.3 s before and 1.1 to 6.0 s after, in three runs each. In the trace, a follower that was at a sound node from the start needed 2 s for its one answer, which no rule for leaving a node can mend.

**A wrong turn.** The first comparison made the fix look twice as slow. Its installation had a patched jar, as the traced one did, which probably cost the nodes their class archive.

**Test.** `FollowingTest` holds the rules. `faults/deadlines/herd-stays-at-a-slow-node` still fails on crowded cores.
