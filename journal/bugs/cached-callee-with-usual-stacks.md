# With usual stacks, a recursion lost its race with C1

**Found by** a model, as what [doubled stacks](cached-callee-overflows-a-recursion.md) had left.

**Showed as.** A recursion is too deep for the interpreter, and plain `java` serves it because C1's code comes in time. With usual stacks it overflowed in 35 of 50 warm runs, against 3 of 75 plain ones.

**What failed.** We guessed that the shared callee made the descent outrun a compile that was under way, and had a deep thread wait for such a compile. That overflowed in 4 of 16 runs, and in each of those C1 never began on the method. Probably it had not been asked: the brake raises its thresholds tenfold, and a long queue raises them further.

**Fix.** Where a stack is not doubled, `install/Descents` has a deep, interpreted recursion ask C1 itself, and wait. Then none of 16 runs overflowed.

**Cost.** Such a thread waits for one compile of C1's for each method of the cycle. If one wait takes 10 s, nobody waits again. Doubled stacks pay a few instructions for each report of the interpreter.

**Test.** `faults/stack/cached-callee-with-usual-stacks`, which failed while it was open.
