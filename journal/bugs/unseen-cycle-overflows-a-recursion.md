# Large frames overflow a recursion that no one compile shows (open)

**Found by** a model developer, while fixing [the recursion that one does show](inlined-frames-overflow-a-recursion.md).

**Shows as.** A fresh instance overflows the stack on a chain of 4,000, which the interpreter serves. The cycle has a call that C2 does not inline, to a method of another name.

**Cause.** The frame has the spills of all inlined callees, and the seeder cannot see where that call leads.

**What is left to try.** To refuse all code whose frame is larger than the interpreter's at any call. In one run of `WarmStartIT` that would have been 19 to 32 of each sample's 1,500 compiles.
Its cost in speed is not measured, nor which tests need such code. Even then a frame may be larger than C1's, so a depth that plain `java` serves only in C1's code could overflow.

**Test.** `faults/stack/unseen-cycle-overflows-a-recursion`, which is expected to fail.
