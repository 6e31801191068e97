# The trace of an OutOfMemoryError lacks its top frames (open)

**Found by** a model tester.

**Shows as.** An instance's `OutOfMemoryError` from `Arrays.copyOf` lacks its top frame, as plain `java`'s does only in hot code. The error, its message and the other frames are right.

**Cause.** C2 replaces that method by an allocation, and the VM throws from the caller's frame. It does the same to `clone`, and to the allocations for a joined string and a lambda.

**What failed.** A seeder took the intrinsics' numbers off, as [for `Array.newInstance`](new-array-fault-lacks-its-frames.md). The case then passed, but it was not kept:

- A seeder of `javac` refused 5 of 1,880 methods in place of none, under the reason of [an unchecked copy](copy-fault-lacks-its-frames.md). Such refusals come and go between seedings.
- Copying three strings took 60 ns in place of 12, and cloning eight longs 84 in place of 8. Each figure is the best of 12 rounds in a seeder.
- It left out the lambda's allocation, whose intrinsic is what lets C2 remove most lambdas.

We then had the VM's slow path deoptimize a frame of shared code in place of throwing, so that the interpreter made the call again. That passed the case and its twin, `failed-allocations-keep-their-frames`. It was undone, because with a full heap it [skipped a `finally`](full-heap-skips-a-finally.md) and [an exit](unreported-allocation-skips-the-exit.md).

**Left to try.** [Its patch](../patches/redo-failed-allocations.patch) now leaves out frames from which C2 has removed an object. No tester has tried that form, and those frames would keep the bug.

**Test.** `faults/claims/full-heap-trace-lacks-its-frames`, which is expected to fail.
