# Open: overloaded nodes answer later than 2 s

**Found by** model testers, in runs of `faults/lib/cluster` and of their own.

**Showed as.** On overloaded cores, fetches and feeds took up to 7 s. One run with a slow disk and a herd had 2.3 to 2.5 s. No answer was wrong.

**Cause.** A read needs a round between a majority's nodes, and each step of it waits for a core. The run with the slow disk was not repeated or traced.

**Why no fix is possible.** A process that does not run meets no deadline, and a node that skipped the round could call a saved entry absent. One that skipped it only for entries that it has would, as [a replaced process](replaced-process-serves-retired-pack.md), hand out retired ones, and would still need a core.
A start does not wait for these answers.

**Test.** `faults/cluster/starved-nodes-answer-late`, expected to fail.
