# A cached callee overflows a recursion (open)

**Found by** a model tester, as the second reader of [a replaced test](inlined-frames-overflow-a-recursion.md). It keeps that test's first depth, of 9,000.

**Shows as.** A recursion that is too deep for the interpreter overflowed in 40 of 60 warm runs, 3 of 75 plain ones, and none of 35 with an empty cache.

**Cause.** Not proved. The recursive method is refused and its callee is shared, so the descent may reach the stack's end before C1 has compiled it.

**Left to try.** Hold back the callees of a refused recursion until it has C1's code. No fix was attempted.

**Test.** `faults/stack/cached-callee-overflows-a-recursion`, which is expected to fail, and whose verdict rests on the clock.
