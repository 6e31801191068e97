# A trace lacks its top frames beside a removed object (open)

**Found by** a model. It is what [the fix for such traces](full-heap-trace-lacks-its-frames.md) has left.

**Shows as.** An `OutOfMemoryError` from `Arrays.copyOf` lacks that frame, if the caller holds an object that C2 has removed. The error, its message and the other frames are right.

**Cause.** The interpreter could only repeat the call once that object has been made, and the heap may have no room for it.

**What failed.** Repeating the call all the same [skipped a `finally`](full-heap-skips-a-finally.md), and code without the intrinsics was five to ten times slower at copies.

**Test.** `faults/claims/trace-lacks-frames-beside-a-removed-object`, which is expected to fail.
