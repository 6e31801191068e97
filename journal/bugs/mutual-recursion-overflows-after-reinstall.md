# Code that was put back overflows a recursion through two methods (open)

**Found by** a model tester, in [the fix for a method that calls itself](reinstalled-code-overflows-the-stack.md).

**Shows as.** An instance whose traffic takes a branch that its seeder never did overflows at 11,000 levels, which plain `java` handles in C1's code.

**Cause.** Only a method that calls its own name and descriptor is denied a second chance. Any other's dropped entry is installed again, over C1's code. The next call traps, and the whole descent runs in the interpreter.

**What was tried.** To follow calls through all the methods of the class. The case still overflowed, as did one with its second method in another class. Why the first did was not found, so the cause above may not be the only one.

**What is left to try.** To put no code back over C1's once the start is over, which sends each such method to the local C2; or to keep C1's code in reserve.

**Test.** `faults/mutual-recursion-overflows-after-reinstall`, which is expected to fail.
