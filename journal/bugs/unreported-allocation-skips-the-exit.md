# An instance outlived `ExitOnOutOfMemoryError`

**Found by** a model tester, in a fresh fix.

**Showed as.** Shared code filled the heap, and the service caught the error and ran on.

**Cause.** The failure was [left for the interpreter to report](full-heap-trace-lacks-its-frames.md). But the frame first needed an object that C2 had removed. HotSpot throws without a report if it has no room for that.

**Fix.** A frame with such an object throws at once.

**Cost.** [Its trace can lack the top frames](trace-lacks-frames-beside-a-removed-object.md), as in hot code under plain `java`.

**Test.** `faults/claims/unreported-allocation-skips-the-exit`. It is the tester's. It seldom shows the bug, probably because the agent's own thread reports the full heap first. Five runs of two sharper forms passed without the fix too. `full-heap-skips-a-finally` guards the same line, and failed at its first try without it.

At 0.7 the frame first tries to [restore its objects](full-heap-drops-a-frame-with-a-removed-object.md), and we broke that code in two ways. With every such frame deoptimized, as in the first bug, this case still passed and `full-heap-skips-a-finally` failed. With the allocation's second failure left unreported, this case failed at its third try. So it stays.
