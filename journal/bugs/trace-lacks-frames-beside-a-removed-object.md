# A trace lacked its top frames beside a removed object

**Found by** a model. It is what [the fix for such traces](full-heap-trace-lacks-its-frames.md) had left.

**Showed as.** An `OutOfMemoryError` from `Arrays.copyOf` lacked that frame, if the caller held an object that C2 had removed.

**Cause.** The interpreter can only repeat the call once that object has been made, and the heap may have no room for it.

**Fix.** After the failure, `install/RemovedObjects` gets 64 KB in the thread's own buffer, and has the VM make the objects there, as it does for a debugger. Nothing blocks in between, so no other thread can take the room. The interpreter then repeats the call. The code is dropped too, as a trap in its handler would have done, since [a later failure may find no room](full-heap-drops-a-frame-with-a-removed-object.md).

**What failed.**

- Repeating the call without such room [skipped a `finally`](full-heap-skips-a-finally.md).
- Code without the intrinsics was five to ten times slower at copies.
- We guessed that the VM would not make a debugger's objects a second time. It does, and could fail there, so a hook leaves that out.

We did not try to refuse such code. A lambda that captures and a concatenation are such allocations too, so ordinary services would have paid.

**Left.** Without those 64 KB the error comes from the shared code, with no top frames. In so full a heap, plain `java` too may fail at any allocation of that method.

**Cost.** No entry is refused, and no code changes. An allocation that fails in a full heap is tried twice.

**Test.** `faults/claims/trace-lacks-frames-beside-a-removed-object`, and `removed-objects-survive-a-failed-copy` for linked, locked and merged objects. We saw both fail without the fix.

`RemovedObjects` is gone since shared code [keeps all such objects](full-heap-drops-a-frame-with-a-removed-object.md). Both cases still pass.
