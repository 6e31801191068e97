# A node's clock was ahead while a slow build was seeded again, and each later start gave up the new code

**Found by** a model tester, at 160ad050.

**Cause.** `serve/Repairs.seeded` stored the stage with the node's wall clock, and the highest note wins. An instance that was older than that time was told to hand over, and with a time in the future every instance was.

**Fix.** [The automatic repair is gone](../no-automatic-repair.md), so no instance is told anything. The time in a note is now only shown.

**Test.** The case waited for a repair to begin, and so cannot run. `RepairTest` ends a request with a clock that is behind the stored one, and `faults/cluster/savings-miss-a-slow-build` expects a slow build's instances to keep their code.
