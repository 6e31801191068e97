# A final wrapper stays cold (open)

**Found by** a model tester. It came with the fix for [a subclass's interface](inherited-method-overflows-a-recursion.md), which stays, as that bug was a wrong answer.

**Shows as.** A final class's method with a large frame is refused as a recursion if it calls a namesake through an interface that the class lacks.

**Cause.** `Recursions` supposes that the call may lead back.

**What failed.** Sparing final classes. [A method reference does lead back](final-step-overflows-a-recursion.md), so that was taken back.

**Since then** [every large frame is refused](../stack-depth.md), whatever it calls. The script's control is now the same method with a small frame.

**Test.** `faults/stack/final-wrapper-stays-cold`, which is expected to fail.
