# An intrinsic skipped what was woven between a handle and its accessor

**Found by** a model that listed [the facts with no claim](../unclaimed-facts.md).

**Showed as.** An agent wove `VarHandleGuards.guard_LI_I`, through which MD5's bytecode reads its input. Shared code had the intrinsic, and gave another digest than the interpreter.

**Cause.** [The claims behind such a call](intrinsic-skips-a-callee-behind-a-handle.md) began at the accessor.

**Fix.** They now also cover the guards, and the two methods that those call on their way to it.

**Cost.** Six more claims in an entry with such an intrinsic.

**Test.** `faults/claims/intrinsic-skips-a-woven-guard-of-a-handle`, which we saw fail without the fix.
