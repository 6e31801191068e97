# A steady, slow reader is cut off

**Found by** a model tester.

**Showed as.** A client that read 50 kB a second got 3.9 MB of an answer of 8 MB that had begun with a 200.

**Cause.** `serve` renewed the deadline only when the kernel called the socket writable, which needs a third of the send buffer to be free.

**Fix.** The deadline follows the bytes that a write has moved, and the sweep tries a write on each unfinished answer once a second.

**Cost.** One write a second for each unfinished answer. The case failed before the fix.

**Test.** `faults/small/steady-slow-reader-is-cut-off`.
