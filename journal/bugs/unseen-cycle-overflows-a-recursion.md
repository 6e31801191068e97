# Large frames overflow a recursion that no one compile shows

**Found by** a model developer, while fixing [the recursion that one does show](inlined-frames-overflow-a-recursion.md).

**Shows as.** A fresh instance overflows the stack on a chain of 4,000, which the interpreter serves. The cycle has a call that C2 does not inline, to a method of another name.

**Cause.** The frame has the spills of all inlined callees, and the seeder cannot see where that call leads.

**Fix.** A seeder [refuses every frame that is larger than the interpreter's](../stack-depth.md) at a call. The script now waits for the callee's code if the recursion's was refused.

**Test.** `faults/stack/unseen-cycle-overflows-a-recursion`.
