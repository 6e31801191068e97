# A handler's class had no claim on access

**Found by** a model tester, at e0f0cbc.

**Showed as.** An instance without the seeder's `--add-exports` went on to the next handler, where plain `java` throws `IllegalAccessError`.

**Cause.** The interpreter resolves a handler's class, with the check of access, when an exception reaches it. We claimed it like a type in a descriptor.

**Fix.** A caught class is claimed like one that an instruction names, and a handler that has failed to resolve keeps the code out.

**Cost.** [Measured with the other fixes to the claims](../stricter-claims.md).

**Test.** `faults/claims/caught-class-has-no-export-claim`.
