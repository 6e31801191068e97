# No check held the 2 s beside 2,000 builds

**Found by** a model, in an audit of changed tests.

**Showed as.** 0e9e31c3 made `many-followed-builds-kill-a-node` smaller and took its 2 s away. The old script stayed outside the checks.

**Cause.** It judges by the clock, and the checks had no place where a case ran alone.

**Fix.** The old script is a case again, with its load and limit. The product needed no change: on eight cores the slowest fetch took 28 ms, and the slowest feed 105 ms.

**Cost.** Three minutes of each full check.

**Test.** `faults/deadlines/many-builds-delay-answers`.
