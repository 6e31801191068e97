# An overwritten final was published after a collection

**Found by** a model tester, in the fix of [final-overwritten-by-unsafe-is-published](final-overwritten-by-unsafe-is-published.md).

**Showed as.** A PIN that `Unsafe` had written stood in an entry, once soft references had been cleared.

**Cause.** The trace was the class's list of reflected fields, which is softly held. The next use of reflection made a new record without it.

**Fix.** Any record of reflection counts. The class's reference to one is never set back to null.

**Cost.** In a service that calls `Unsafe.staticFieldOffset`, more classes' statics are private.

**Since replaced** by [a stricter rule](guarded-final-is-published.md), which needs no trace outside the JDK.

**Test.** `faults/small/overwritten-final-is-published-after-a-collection`.
