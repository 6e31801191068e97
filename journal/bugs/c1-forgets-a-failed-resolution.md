# C1 forgets a failed resolution (open)

**Found by** a model developer, when `tripwire-misses-inlined-code` answered wrongly in two of ten runs under load.

**Cause.** The log showed that the tripwire had discarded all three pieces of shared code. The instance then asked C1 for one method, which called a namesake and so might recurse. C1's code
ignored the failure. Plain `java` does the same with `-Xbatch -XX:Tier0InvokeNotifyFreqLog=0 -XX:Tier3InvocationThreshold=10`, so it is HotSpot's, and a matter of when a method is compiled.

**Tests.** The namesake was an accident of that case, and has another name now. `faults/claims/c1-forgets-a-failed-resolution` keeps it, and is expected to fail.
