# Shared code called `toString()` through a lost interface

**Found by** a model tester.

**Showed as.** An answer in place of `IncompatibleClassChangeError`.

**Cause.** C2 calls a method of `Object` without the interface that the call names.

**Fix.** `record/CallChecks` adds the cast and the trap that C2 has before an interface's private method.

**Cost.** One test of the type for each such call. It was not timed.

**Test.** `faults/claims/to-string-through-a-lost-interface`.
