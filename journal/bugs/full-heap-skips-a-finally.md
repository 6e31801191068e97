# A full heap skipped a `finally`

**Found by** a model tester, in a fresh fix.

**Showed as.** With a full heap, shared code threw past its `catch` and its `finally`, and left a lock held.

**Cause.** A failed allocation [sent its frame back to the interpreter](full-heap-trace-lacks-its-frames.md). That needs room for the objects that C2 has removed, and HotSpot drops the frame if there is none.

**Fix.** A frame with such an object throws at once.

**Cost.** [Its trace can lack the top frames](trace-lacks-frames-beside-a-removed-object.md).

**Test.** `faults/claims/full-heap-skips-a-finally`, which the tester saw fail.
