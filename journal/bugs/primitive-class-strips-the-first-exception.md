# A primitive class stripped a call's first exception

**Found by** a model tester, in the review of 7fc453e1, on JDK 25 and 21. 160ad050 has it too.

**Showed as.** A service called `isAssignableFrom` on `int.class` a hundred times while it booted. Once it was hot, that call's first `NullPointerException` had no message and no frames. Plain `java` gave both, with and without its compilers.

**Cause.** The intrinsics of `Class` bet that a mirror has a class behind it, which a primitive's has not. That lost bet is a trap with the reason `null_check`, and `vm/KeptExceptions` took each such trap at a call for a fault.

**Fix.** 283137fb goes by the trap's action too. See [the first bug of this kind](trap-of-shared-code-strips-the-first-exception.md).

**Test.** `faults/claims/primitive-class-strips-the-first-exception`.
