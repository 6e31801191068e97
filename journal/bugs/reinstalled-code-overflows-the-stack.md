# Code that was put back overflowed a recursion's stack

**Found by** a model tester.

**Showed as.** An instance whose traffic took a branch that its seeder never had overflowed at 14,000 levels, which plain `java` handled in C1's code.

**Cause.** The dropped entry was installed again, over C1's code. The next call trapped, and the whole descent ran in the interpreter.

**Fix.** A method that calls one of its own name and descriptor gets no second chance.

**Cost.** Such methods, and wrappers like them, go to the local C2 after one loss. [Measured with the other fixes](../cost-of-earlier-fixes.md).

**Left.** [A recursion through two methods](mutual-recursion-overflows-after-reinstall.md), which is fixed too, and [the first trap](first-trap-overflows-a-recursion.md).

**Test.** `faults/stack/reinstalled-code-overflows-the-stack`.
