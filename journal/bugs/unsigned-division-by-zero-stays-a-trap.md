# A zero divisor of an unsigned division stayed a trap

**Found by** a model tester, in the review of 7fc453e1, which brought it. It shows on JDK 25 and 21.

**Showed as.** A million calls of `Integer.divideUnsigned`, of which one in 64 had a zero divisor, took 155 to 162 ms in a hot instance. Plain `java` took 2 to 9 ms, and an instance of 160ad050 took 2 to 8. The answers were right.

**Cause.** C2 takes that fault for one of the call, with the reason `div0_check`. The interpreter has it inside the callee. `vm/KeptExceptions` noted only traps with two other reasons, so C2 was never allowed to throw there.

**Fix.** 7f69969c notes that reason too.

**Test.** `faults/claims/unsigned-division-by-zero-stays-a-trap`. It counts traps, of which an instance had 16,000 to 19,000 before the fix. There are 4 under plain `java`.
