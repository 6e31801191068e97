# A restart makes a long lost node hold `await` again

**Found by** a model tester, at 0719e5cf.

**Promise:** D20. "A node that has been missing for five minutes no longer counts" (docs/deploys.md).

**Severity:** false failure. `await --auto-seed` fails and `status` says `partly`, although each cohort that runs is seeded. By reading, an `await` that watches for five minutes by itself passes.

**Trigger:** a cohort has ended unseeded, one of five nodes is dead, and another node restarts.

**Cause:** a node that has never pulled from a peer tells a lag of -1. `Watch.longLostPeersOf` takes that for not lost, however long the node has run, and the lowest count of all nodes is used.

**Seen:** 2 of 2, with the restart just after the death and five minutes after it. In the control, before that restart, `await` passes.

**Fix.** Each missing member goes by the lowest lag of the nodes that have heard it at all.

**Test.** `faults/seeding/restart-makes-a-lost-node-count-again`, which runs by hand, and `WatchTest`.

**What remains.** If every node has restarted since the loss, `await` must watch for the five minutes itself.
