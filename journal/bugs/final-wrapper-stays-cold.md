# A final wrapper stayed cold

**Found by** a model tester. It came with the fix for [a subclass's interface](inherited-method-overflows-a-recursion.md).

**Showed as.** A final class's method was refused as a recursion if it called a namesake through an interface that the class lacks.

**Cause.** `Recursions` supposed that a subclass could join the two.

**Fix.** A final class has none.

**Cost.** None.

**Test.** `faults/final-wrapper-stays-cold`.
