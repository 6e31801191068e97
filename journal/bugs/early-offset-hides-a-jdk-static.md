# A static of the JDK's that was located early kept its old value

**Found by** a model tester, in the fix of [guarded-final-keeps-its-old-value](guarded-final-keeps-its-old-value.md).

**Showed as.** A service asked `Unsafe` for `BigInteger.TEN` at the start of `main`, and overwrote it after 20 calls. A warm instance kept the old value.

**Cause.** An instance lays its hooks once a node has answered. For earlier questions it goes by traces of reflection, but not in the boot loader's classes, whose fields many libraries list.

**Fix and cost.** Such a static is [no longer folded](final-of-a-jdk-object-is-trusted.md).

**Left.** [The JDK's handles, offsets and internals](final-of-a-public-object-is-trusted.md).

**Since then.** [Another fix](../folding-statics.md) has taken its place.

**Test.** `faults/claims/early-offset-hides-a-jdk-static`.
