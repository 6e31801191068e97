# A new member stopped reads of a large store

**Found by** a model tester, at 5a990681.

**Showed as.** Starts took 5.6 s during `members add` beside a dead member.

**Cause.** Reads needed the newcomer, whose log no member had begun to read.

**Fix.** The members read it before the change, and go on from there. See [a change is tried first](../a-change-is-tried-first.md).

**Cost.** `members add` takes that time instead.

**Test.** `faults/cluster/new-member-stops-reads-of-a-large-store`.
