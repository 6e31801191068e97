# `await` passed for a seeder that got no traffic

**Found by** a model tester, at e0f0cbc.

**Showed as.** The sample shop reached 95% in seven minutes with only probes and scrapes.

**Cause.** Maturity went by the process's CPU time, which timers, the collector and the agent advance too.

**Fix.** `Traffic` counts that time only in spells of 2 s in which the service serves, and from the second in a row on. Its own threads must use half a core; or
0.5% of one, with 0.1% in threads that are awake, as those that wait for input are, [at each look](await-fails-for-jetty-under-traffic.md).

**Cost.** A seeder with less traffic than that never matures. [Later fixes](await-passes-for-a-busy-timer.md) ask for input too.

**Not taken.** A share of a core alone cannot tell a light load from a timer. Counts of reads miss servers that use `recv` or io_uring.

**Test.** `faults/seeding/await-passes-for-idle-seeder`, `TrafficTest`.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
