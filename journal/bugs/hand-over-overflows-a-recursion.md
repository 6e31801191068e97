# A hand-over overflowed a recursion

**Found by** a reviewing model, before any release.

**Showed as.** `StackOverflowError` after 12 s, in a recursion of 28,000 levels that plain `java` ran for ever.

**Cause.** The [hand-over](../handing-over.md) gave its methods C1's profiling code, whose frames were eight times C2's.

**Fix.** Code that may be a recursion is not handed over, and nothing is in a service that has been seen deep in a stack.

**Cost.** Recursive code that is slow for an instance's traffic stays so.

**Test.** `faults/stack/handed-over-recursion-overflows`, `RecursionsTest`.
