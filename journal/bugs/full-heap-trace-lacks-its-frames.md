# The trace of an OutOfMemoryError lacked its top frames

**Found by** a model tester.

**Showed as.** An instance's `OutOfMemoryError` from `Arrays.copyOf` lacked its top frame, as plain `java`'s does only in hot code.

**Cause.** C2 replaces that method by an allocation, and the VM throws from the caller's frame. It does the same to `clone`, and to the allocations for a joined string and a lambda.

**Fix.** Such an allocation of shared code fails unreported, its frame is deoptimized, and the interpreter makes the call again. `install/FailedAllocations` at first left out a frame from which C2 has removed an object.

**What failed.**

- Without the intrinsics, copying three strings took 60 ns in place of 12, and cloning eight longs 84 in place of 8.
- Deoptimizing every such frame [skipped a `finally`](full-heap-skips-a-finally.md) and [an exit](unreported-allocation-skips-the-exit.md).

**Fixed later.** [Frames with a removed object](trace-lacks-frames-beside-a-removed-object.md).

**Cost.** Each allocation of C2's code that enters the VM looks up its caller. One of these that fails is tried twice, with the collections that this takes. Neither was timed.

**Test.** `faults/claims/full-heap-trace-lacks-its-frames`, which we saw fail without the fix.
