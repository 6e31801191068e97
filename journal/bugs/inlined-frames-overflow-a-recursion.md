# Inlined callees made a recursion's frames larger

**Found by** a model tester.

**Showed as.** A fresh instance overflowed the stack on a chain of 9,000, which a fresh plain JVM served.

**Cause.** C2 inlines the step's callees, so their spills are part of each frame. The interpreter and C1 give that room back when a callee returns.

**Fix.** `Recursions` reads which methods are under way at each call in the code. If that call may lead back to the compiled method, and the frame is larger than the least that the interpreter needs for those methods,
the seeder refuses the code. An instance then runs that method as plain `java` does. [Other cycles](unseen-cycle-overflows-a-recursion.md) are still open.

**Cost.** In one run of `WarmStartIT`:

| | Compiles that would be shared | May call themselves | Refused |
| --- | --- | --- | --- |
| Payments | 1,512 | 42 | 2 |
| Documents | 1,502 | 74 | 1 |
| Shop | 1,513 | 78 | 5 |
| Lanternpay | 575 | 0 | 0 |

**Test.** `faults/stack/inlined-frames-overflow-a-recursion`. Its first form waited for the code that is now refused, and plain `java` served its 9,000 only if C1 caught up with the descent.
It now has a chain of 7,700, which the interpreter serves and the refused code does not.
A second model found that weaker, since 9,000 still overflows, so [another case](cached-callee-overflows-a-recursion.md) keeps that depth.
