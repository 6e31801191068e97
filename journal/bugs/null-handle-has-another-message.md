# A null handle threw with another message

**Found by** a model tester.

**Showed as.** The message and the top frame were those of the JDK's invoker.

**Cause.** The interpreter tests the handle before the call. C2 passes it to a static invoker untested.

**Fix.** `record/CallChecks` has C2 test it first, with C2's own null check.

**Cost.** One test for each call of a handle that is no constant. It was not timed.

**Test.** `faults/claims/null-handle-has-another-message`.
