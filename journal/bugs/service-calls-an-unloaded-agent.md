# A seeder's service called an agent that was unloaded

**Found by** a model reviewer.

**Showed as.** The service ran on after `Agent_OnUnload`, for up to 1.1 ms of the exiting thread's CPU time. An agent that has freed its state could crash.

**Cause.** The exit worked out its status and made its deadline between that call and the standstill.

**Fix.** It does both first. The longest gap in twelve runs was then 0.11 ms. Plain `java` has such a gap too.

**Cost.** None.

**Test.** `faults/seeder/service-calls-an-unloaded-agent`, which we saw fail without the fix.

## The failure on JDK 21

The case once failed there on crowded cores, and was left out. The test was wrong. A call that begins before the threads stand still can lose its core inside the native method, and reads the clock only when it is back. Plain `java` cannot stop such a call either.

We logged the gap in 150 exits on JDK 21, in 60 of them with the calling thread at the lowest priority. A call that another followed was at most 93 µs late. A last call, after which the thread stood still, was up to 2,736 µs late.

So a late call now counts once the thread has called again, and the limit of 0.4 ms is the same. With the bug put back, the case failed in one of its six tries on JDK 25, and in none on JDK 21.
