# Discarding all code overflows a deep recursion (open)

**Found by** a model tester.

**Shows as.** An instance serves a deep request, catches an `IllegalAccessError` in unrelated code, and overflows the stack on the same request. Plain `java` serves both.

**Cause.** Both hooks of `Tripwires` discard all compiled code, the local compilers' too. The next descent runs in the interpreter, whose frames are larger.

**What is left to try.** No fix has been tried. A hook could discard only shared code that holds a method with the failed instruction. It would have to find those methods in machine code, on the service's thread,
and one that it missed would give a wrong answer. A recursion in the discarded code could still overflow.

**Test.** `faults/probe-overflows-a-recursion`, which is expected to fail.
