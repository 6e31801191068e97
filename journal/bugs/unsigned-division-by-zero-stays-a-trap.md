# A zero divisor of an unsigned division stays a trap (open)

**Found by** a model tester, in the review of 7fc453e1, which brought it. It shows on JDK 25 and 21.

**Shows as.** A million calls of `Integer.divideUnsigned`, of which one in 64 had a zero divisor, took 155 to 162 ms in a hot instance. Plain `java` took 2 to 9 ms, and an instance of 160ad050 took 2 to 8. The answers were right.

**Cause.** C2 takes that fault for one of the call, with the reason `div0_check`. The interpreter has it inside the callee. `vm/KeptExceptions` notes only traps with two other reasons, so C2 is never allowed to throw there.

**Fix.** None was tried.

**Test.** `faults/claims/unsigned-division-by-zero-stays-a-trap`, which is expected to fail. It counts traps: 16,000 to 19,000 in an instance, and 4 under plain `java`.
