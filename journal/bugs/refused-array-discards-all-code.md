# A refused array type discards all code

**Found by** a model tester, as a gap in the fix for [a refused class](probe-overflows-a-recursion.md).

**Shows as.** After a caught `IllegalAccessError` for an array type, a recursion that an instance has served overflows the stack.

**Cause.** `Tripwires.jumpIfInaccessible` does not check arrays, so it discards all code, and the next descent runs in the interpreter.

**Fix.** The hook checks the class of the array's elements, as the VM does.

**Test.** `faults/stack/refused-array-discards-all-code`.
