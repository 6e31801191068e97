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

We also had an instance wait for a method's 256th call, at which plain `java` first asks C1 for it. A method that was called 21 times then kept its key. But when its caller had been called 1,000 times, the
caller's shared code went in with the method inlined, and the key was gone again, in 3 of 3 runs. Plain `java` kept it, as C1 inlines only the smallest methods.

To refuse the methods concerned would keep most code cold. In 10,300 of `javac`'s 13,475 methods, a call stands after the last use of a local or parameter that holds a reference. Refusing only locals that are never read would pass the case, and leave the bug.

**Why no fix is possible.** Code would have to wait until all that it inlines has had those calls. Those are the paths that the seeder found hot and an instance may never take, so that is to warm up again.
And plain `java` changes at no fixed call: that depends on its compiler's queue.

**Test.** `faults/claims/locals-die-from-the-third-call`, which is expected to fail.
