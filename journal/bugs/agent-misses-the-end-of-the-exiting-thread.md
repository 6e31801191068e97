# An agent missed the end of the thread that exits

**Found by** a model tester, on [the new exit](../a-seeders-exit.md).

**Showed as.** A native agent's report for that thread was lost.

**Cause.** The seeder told agents of the VM's death, but not first of that thread's end, as the JVM does.

**Fix.** It makes that call too.

**Cost.** None.

**Test.** `faults/seeder/agent-misses-the-end-of-the-exiting-thread`.
