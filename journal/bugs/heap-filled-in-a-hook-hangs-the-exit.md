# A heap that filled in a hook hung the exit

**Found by** a model tester.

**Showed as.** The instance never exited. [Following the cache during the hooks](revoke-misses-a-draining-instance.md) brought this.

**Cause.** The agent allocated before it noted the exit, and then waited for room.

**Fix.** It notes the exit in any case. The case failed before the fix.

**Cost.** None.

**Test.** `faults/agent/heap-filled-in-a-hook-hangs-the-exit`.
