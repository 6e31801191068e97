# An intrinsic skipped a woven callee behind a handle or an interface

**Found by** a model tester, from [the list of facts without a claim](../unclaimed-facts.md#not-proven).

**Showed as.** Another MD5 digest and another sorted array, in an instance whose agent had woven a `VarHandle`'s accessor and `DualPivotQuicksort.insertionSort`. 160ad050 has it too.

**Cause.** `capture/Skipped` followed only the calls whose instruction names their target.

**Fix.** We listed all calls of interfaces and handles behind the intrinsics of `java.base`, on both JDKs. `capture/IndirectCall` has the targets of all but Poly1305's. Beside another agent, C2 does without an intrinsic that has a call with an unknown target.

**Cost.** Beside an agent, shared code has no intrinsic for Poly1305, which some processors have. Its speed was not measured. In a program that runs the JDK's ciphers, digests, checksums and sorts, no other intrinsic was declined.

**Later.** An agent can also be attached to an instance alone. So code that holds that intrinsic is now left to each JVM, which also keeps its speed. `faults/claims/entry-holds-the-intrinsic-for-poly1305` shows that, where the processor has the intrinsic.

**Test.** `faults/claims/intrinsic-skips-a-callee-behind-a-handle`.
