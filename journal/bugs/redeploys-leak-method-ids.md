# Redeploys leak the ids of methods (open)

**Found by** a model, from a model tester's lead.

**Shows as.** Over 400 redeploys of 100 shared methods, HotSpot's internal memory grew by 337 kB in an instance, and by 13 kB under plain `java`.

**Cause.** Probably the `jmethodID` by which the agent follows each method, as the amount fits. HotSpot never frees one, so that a stale id stays safe to read.

**Fix.** None was tried. The agent relies on that very safety, and the same id may have gone to the service's native code.

**Test.** `faults/agent/redeploys-leak-method-ids`, which is expected to fail.
