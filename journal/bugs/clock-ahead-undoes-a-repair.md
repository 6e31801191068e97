# If a node's clock is ahead while a slow build is seeded again, each later start is told to give up the new code (open)

**Found by** a model tester, at 160ad050.

**Promise:** C21, V7. **Severity:** slow.

**Trigger.** Nodes are an hour ahead while a slow build is seeded again. Once their clocks are right, a fresh instance on the new code is told to hand it all over, and does.

**Cause, by reading.** `serve/Repairs.seeded` stores the stage with the node's wall clock, and the highest note wins. `RepairPolicy.handsOver` then compares an instance's age with a negative time.

**Seen** in the one run of this script, and in one of three of an earlier form that did not wait for a report. The control passed. It takes about seven minutes on three idle cores.

**Test.** `faults/cluster/clock-ahead-undoes-a-repair`, an expected failure.
