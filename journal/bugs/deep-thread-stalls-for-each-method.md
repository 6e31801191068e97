# deep-thread-stalls-for-each-method (open)

**Found by** a model.

**Shows as.** After a revoke, a thread that is deep in its stack but goes no deeper waits for C2 for each method of H2 in turn, and stalls for seconds.

Class: H (a stall)

Takes: plain use

Promise: B4, code is thrown away while the service runs on. docs/hotspot.md names the wait, but its limit of 10 s holds for each method.

Shows: A thread with over a quarter of its stack in use queries H2, and goes no deeper. After a revoke it sleeps over 2,000 times, and one request took 3.2 s on a busy machine. At 5a990681 it slept about 60 times, and the slowest request took 0.3 s. With no revoke, queries that the seeder never saw caused 943 sleeps against 6, in one run.

Cause: Since ebf98e06, `Descents.guard` marks every installed or inlined method, whether it can recur or not. A deep thread waits for C2 for one after the other.

Not tried: Waiting only if the thread is deeper than at its last wait, or marking only possible recursions.

**Fix.** None yet.

**Test.** `faults/stack/deep-thread-stalls-for-each-method`, which is expected to fail.
