# The trace of an OutOfMemoryError lacked its top frames

**Found by** a model tester.

**Showed as.** An instance's `OutOfMemoryError` from `Arrays.copyOf` lacked its top frame, as plain `java`'s does only in hot code.

**Cause.** C2 replaces that method by an allocation, and the VM throws from the caller's frame. It does the same to `clone`, and to the allocations for a joined string and a lambda.

**Fix.** `install/FailedAllocations` hooks the VM's slow path for C2's allocations. If the caller is shared code, and marks that place as one that the interpreter may run again, a failure is neither reported nor thrown. The frame goes back to the interpreter, which makes the real call. C2 marks `copyOf`, `clone` and a builder's chain so by itself, and a seeder now marks three more intrinsics.

The first failure must go unreported, because a JVM has only four errors with room for a trace.

**What failed.** Taking those intrinsics away passed the case, but copying three strings took 60 ns in place of 12, and cloning eight longs 84 in place of 8.

**Cost.** Each slow allocation of C2's code looks up two blobs, and in shared code makes a binary search. One that fails for good takes its collections twice. Neither was timed.

**Left.** The top frames are still missing where C2 has removed an object that the frame needs, [since the error could go unreported there](unreported-allocation-skips-the-exit.md). JDK 21 has no such flag for a thread, and keeps the difference. No case runs out of heap just at a lambda's allocation.

**Test.** `faults/claims/full-heap-trace-lacks-its-frames`, and `faults/claims/failed-allocations-keep-their-frames` with five more ways. Both fail without the fix.
