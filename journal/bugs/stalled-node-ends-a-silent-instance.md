# A stalled node took a silent instance for ended

Another model tester found [this bug](paused-node-takes-frozen-instances-for-ended.md) too. That entry has the cause and the fix.

**Cost.** That entry names none. It was not measured.

**Test.** `faults/client/stalled-node-ends-a-silent-instance` is that tester's case, and failed for it without the fix.
