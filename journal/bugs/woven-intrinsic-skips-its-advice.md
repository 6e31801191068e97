# Shared code skipped what an agent had woven into an intrinsic's method

**Found by** a model tester, at 160ad050.

**Showed as.** `shard -2` for `shard 0` from a caller's third call, with `Math.abs` woven in the seeder and the instance alike. Plain `java` does that only once it is hot.

**Cause.** A redefined method keeps its intrinsic. The entry claimed the seeder's woven bytecode, which the instance had too. But the intrinsic stands for the JDK's own bytecode. That claim also published a digest of a woven method, which may hold a setting.

**Fix.** A hook, `record/Intrinsics`, notes each call that C2 really replaces. `capture/Skipped` compares the method with the JDK's file. If they differ, C2 does without that intrinsic from then on, and compiles again. So only the JDK's own bytecode is ever claimed for an intrinsic, and the woven method is judged like any other.

**Cost.** One more compile for the callers that C2 had before, and the intrinsic's speed where its method is woven. [The numbers](../unclaimed-facts.md#what-it-costs).

**Test.** `faults/claims/woven-intrinsic-skips-its-advice`, which now also demands shared code for the caller.
