# An early start keeps its own code

**Found by** a model, in [the rollout of 800](../where-the-time-goes.md), where the starts of a first release's first 25 s settled at 93% of plain `java`.

**Showed as.** Such a start kept 1,400 to 1,800 methods of its own among the seeder's, and left more work undone than plain `java`.

**Cause.** An entry never took the place of C2's code. And from an unfinished pack, a method that C2 could inline waited for 1,000 profiled calls before it took its entry.

**Fix.** Once entries have come while ten methods waited for C2, they replace C2's code too. The wait for a profile is gone. [The design](../an-early-start.md) has the numbers.

**Cost.** Such a start makes 1,400 more installs, which take about 0.2 s. It runs shared code where its own would have been faster, as a late start does.

**Test.** `faults/agent/early-start-keeps-its-own-code`. It also shows that a warm instance keeps its code, and that a recursion of 14,000 levels survives the exchange and a trap.
