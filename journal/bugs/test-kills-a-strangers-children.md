# A test's cleanup killed another test's processes

**Found by** a model, when one of ten runs of a fault case ended with `Killed`.

**Showed as.** A trace of signals had a JUnit worker kill the case's script and all below it, but not the script's parent.

**Cause.** By reading: `Sandbox.close` killed the descendants of processes that had long ended. The JDK finds those by number alone, and numbers are used again within minutes on a busy machine.

**Fix.** It asks only living processes for their descendants, as `Scratch` does.

**Cost.** None.

**Test.** None: it takes a reused process id.
