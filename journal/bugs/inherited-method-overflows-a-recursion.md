# A recursion through a subclass's interface went unseen

**Found by** a model tester, in the fix for [large frames](inlined-frames-overflow-a-recursion.md).

**Showed as.** A fresh instance overflowed the stack at a depth that the interpreter serves.

**Cause.** `Recursions` wanted the type that a call names to be related to the method's class. A subclass can join the two.

**Fix.** If either is an interface, the call may select the method.

**Cost.** [More methods](final-wrapper-stays-cold.md) with large frames may be refused. With javac as the load it was 6 of 3,306 compiles, before and after.

**Test.** `faults/stack/inherited-method-overflows-a-recursion`.
