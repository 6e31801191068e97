# Locals stop holding their objects from a method's third call (open)

**Found by** a model tester, at e0f0cbc.

**Shows as.** A weak map loses a key that only an unused local holds, where plain `java` keeps it for hundreds of calls.

**Cause.** The interpreter's frames keep every local alive, and compiled ones, C1's too, only those that are read again.

**What failed.** 2663621 had a seeder's C2 retain locals, as for a debugger. That only moves the difference: plain `java` keeps such an object in a method's
first calls and lets it go in all later ones, and one piece of code can do only one of the two.

| Shared code | The 21st call, `locals-die-from-the-third-call` | After 2,000,000 calls, `dead-locals-fill-the-heap` |
| --- | --- | --- |
| Drops dead locals | The weak key is gone | As plain `java` |
| Retains them | As plain `java` | `OutOfMemoryError` |

The second is worse, as it hits programs that the language calls right, so that fix is undone. Programs that need the first are told to use
`Reference.reachabilityFence`, and fail under plain `java` too once they are warm.

To have both, an instance would have to change code at the call at which plain `java` gets C1's. No call is that one: it depends on the compiler's queue. The nearest is to
interpret each method 200 times first, which narrows the gap without closing it, and takes shared code from every rarely called method. That was not built.

**Test.** `faults/locals-die-from-the-third-call`, which is expected to fail.
