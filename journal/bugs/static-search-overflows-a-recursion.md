# Discarding all code overflows a deep recursion (open)

**Found by** a model tester, with [the refused access](probe-overflows-a-recursion.md).

**Shows as.** An instance serves a deep request, asks `Unsafe` where a static lies that other shared code has folded, and overflows the stack on the same request. Plain `java` serves both.

**Cause.** The hook discards all compiled code, the local compilers' too, and the next descent runs in the interpreter. So does the hook for a failed resolution, if the class is loaded and accessible, or an array.

**What is left to try.** To discard only shared code that rests on that class. An install would have to note those classes for each piece of code, and one that it missed would give a wrong answer.
A recursion in the discarded code could still overflow, as [after a first trap](first-trap-overflows-a-recursion.md).

**Test.** `faults/stack/static-search-overflows-a-recursion`, which is expected to fail.
