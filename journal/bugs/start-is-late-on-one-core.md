# start-is-late-on-one-core (open)

**Found by** a model.

**Shows as.** On one core, a cache that dies in the pack delays the slowest starts by more than 200 ms.

Rank 3; known bug K40. A bad cache promises to delay a start by 200 ms at most. It takes one core, and a cache that dies in the pack. A fast processor may pass.



Cause: the agent's work takes the service's only core. [The journal](../../../journal/bugs/bad-cache-delays-a-start.md) has why it stays.

**Fix.** None yet.

**Test.** `faults/claims/start-is-late-on-one-core`, which is expected to fail.
