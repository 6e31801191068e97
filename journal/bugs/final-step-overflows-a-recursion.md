# A final class's recursion was shared

**Found by** a model tester, in the fix for [a final wrapper](final-wrapper-stays-cold.md).

**Showed as.** A chain of 4,200 overflowed the stack, which the interpreter serves.

**Cause.** That fix spared final classes, but this one calls itself through a method reference.

**Fix.** It was taken back.

**Cost.** That wrapper stays cold.

**Test.** `faults/stack/final-step-overflows-a-recursion`.
