# A hand-over overflowed a stack that was not doubled

**Found by** a model tester.

**Showed as.** 7,000 levels overflowed after a hand-over, and not before.

**Cause.** The guard counts on the second half of a doubled stack, but only known cycles asked for it.

**Fix.** Nothing is handed over unless stacks are doubled and the guard is hooked.

**Cost.** Other instances keep shared code that suits them badly.

**Test.** `faults/stack/hand-over-meets-a-rare-recursion`.
