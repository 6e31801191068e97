# Shared code called `toString()` through a lost interface

**Found by** a model tester.

**Showed as.** An answer in place of `IncompatibleClassChangeError`.

**Cause.** C2 calls a method of `Object` without the interface that the call names.

**Fix.** `record/CallChecks` adds the cast and the trap that C2 has before an interface's private method.

**Cost.** One test of the type for each such call. It was not timed.

**What failed.** The first form crashed a seeder's C2 if it knew that the receiver lacks the interface. The cast then ends in a trap, and C2 went on to parse the call. `faults/claims/known-receiver-without-the-interface-crashes-c2` shows that.

**Test.** `faults/claims/to-string-through-a-lost-interface`.
