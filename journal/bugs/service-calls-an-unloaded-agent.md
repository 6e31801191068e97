# A seeder's service called an agent that was unloaded

**Found by** a model reviewer.

**Showed as.** The service ran on after `Agent_OnUnload`, for up to 1.1 ms of the exiting thread's CPU time. An agent that has freed its state could crash.

**Cause.** The exit worked out its status and made its deadline between that call and the standstill.

**Fix.** It does both first. The longest gap in twelve runs was then 0.11 ms. Plain `java` has such a gap too.

**Cost.** None.

**Test.** `faults/seeder/service-calls-an-unloaded-agent`, which we saw fail without the fix.
