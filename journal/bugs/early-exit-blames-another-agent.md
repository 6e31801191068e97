# An exit before `main` blamed another agent

**Found by** a model, from a model tester's lead.

**Showed as.** After an early SIGTERM, the instance said that its agent had failed beside another.

**Cause.** `addShutdownHook` throws once the exit has begun.

**Fix.** The agent then does not start, and says nothing.

**Cost.** None.

**Test.** `faults/agent/early-exit-blames-another-agent`, which we saw fail without the fix.
