# A stalled node took a silent instance for ended

Another model tester found [this bug](paused-node-takes-frozen-instances-for-ended.md) too. That entry has the cause and the fix.

**Cost.** That entry names none. It was not measured.

**Since then.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
