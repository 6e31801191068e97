# Shared code called `getClass()` through a lost interface

**Found by** a model tester, in the fix of [the other calls](call-through-a-lost-interface.md).

**Showed as.** Shared code answered where a fresh plain JVM throws `IncompatibleClassChangeError`.

**Cause.** For a final method of `Object`, the VM checks the receiver only when it resolves the call. C2 binds such a call with no guess, which is all that the hook saw.

**Fix.** An entry claims that each such call has been resolved.

**Cost.** Such code goes in only once the instance has made that call.

**Test.** `faults/claims/get-class-through-a-lost-interface`.
