# `await` misses short connections on a shared event loop

**Found by** a model tester. It came with the fix for [a neighbour's connections](await-passes-for-a-neighbours-connections.md), which was worse: that opened the gate, and this shuts it.

**Shows as.** A seeder on Netty's native transport, with one group to accept and to answer, stays at 0% if each request has a short connection.

**Cause.** It reads with `recv`, and its wake-ups are mixed with its answers. That looks like a timer that logs.

**What failed.** Counting any write, as before that fix.

**Left to try.** A hook on the C library's `accept`.

**Test.** `faults/seeding/await-misses-a-shared-event-loop`.

**Fixed later** by [asking for evidence](../evidence-for-await.md), which deleted the sensors and the shares. The case now runs in CI.
