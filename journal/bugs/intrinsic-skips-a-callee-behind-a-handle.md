# An intrinsic skips a woven callee behind a handle or an interface (open)

**Found by** a model tester, from the list of [what is not proven](../unclaimed-facts.md#not-proven). 160ad050 has it too.

**Shows as.** Before their first use, an agent changes the method by which a `VarHandle` reads an `int` from bytes, and the JDK's insertion sort. An instance still installs the entries, and prints the unwoven MD5 on JDK 25 and 21. On JDK 25 it also prints the unwoven sort's result, on a processor for which C2 has that intrinsic.

**Cause.** `capture/Skipped` passes over a call of a handle. At a call of an interface it claims only the abstract method. In both cases it goes on as if all callees were claimed.

**Fix.** None was tried.

**Test.** `faults/claims/intrinsic-skips-a-callee-behind-a-handle`, which is expected to fail.
