# Inlined callees make a recursion's frames larger (open)

**Found by** a model tester.

**Shows as.** A fresh instance overflows the stack on a chain of 9,000, which a fresh plain JVM serves.

**Cause.** C2 inlines the step's callees, so their spills are part of each frame. The interpreter and C1 give that room back when a callee returns.

**What is left to try.** No fix has been tried. A seeder could refuse code that may recurse and has a larger frame than the interpreter's. But with virtual calls
[nearly any method may recurse](first-trap-overflows-a-recursion.md), and a rule for direct calls alone would miss cycles.

**Test.** `faults/inlined-frames-overflow-a-recursion`, which is expected to fail.
