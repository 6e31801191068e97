# A refused access discarded all code, and a deep recursion overflowed

**Found by** a model tester.

**Showed as.** An instance served a deep request, caught an `IllegalAccessError` in unrelated code, and overflowed the stack on the same request. Plain `java` served both.

**Cause.** `Tripwires` discarded all compiled code whenever an instruction failed to resolve a class that is loaded. The next descent ran in the interpreter, whose frames are larger.

**Fix.** Once the failure is on record, the hook asks the VM whether the class is still out of reach, and if so discards nothing. Access is never taken away, so the claims of code with that instruction cannot have held.
An install whose claims hold later finds the failure. [The other discards](static-search-overflows-a-recursion.md) are still open.

**Cost.** None.

**Tests.** `faults/stack/refused-access-discards-all-code`, and `faults/stack/probe-overflows-a-recursion`, which waits for the compilers by the clock.
