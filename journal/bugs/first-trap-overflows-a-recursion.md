# Code that is dropped at the top of a deep recursion overflows the stack

**Found by** a model developer, while fixing [the recursion through two methods](mutual-recursion-overflows-after-reinstall.md).

**Shows as.** After 3,000 calls like the seeder's, a list of 14,000 items takes a branch that none took before. Plain `java` adds it up in C1's code, and an instance throws `StackOverflowError`.

**Cause.** C2's code leaves that branch out, so the VM drops it. The descent goes on in the interpreter, whose frames are larger, and reaches the stack's end before C1 has compiled the method.

**What failed.** Each of these passes the case's program.

- An instance refused code for any method that calls its own name. That misses a cycle through several methods, and with virtual calls nearly any method may be in one.
  It also takes the cached code from `reinstalled-code-overflows-the-stack`, which demands it.
- `BackgroundCompilation` was turned off for the method, so that the descent waited for C1. The service's threads then wait for each of that method's compiles, C2's too, and to cover cycles that would be all methods'.

**Fix.** Only a thread that is deep in its stack waits, as after [any other drop](dropped-code-overflows-a-recursion.md).

**Test.** `faults/stack/first-trap-overflows-a-recursion`.
