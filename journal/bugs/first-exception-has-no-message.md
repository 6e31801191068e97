# An instance's first exceptions had no message and no trace

**Found by** a model tester, at e0f0cbc.

**Showed as.** If the seeder met many bad requests, no instance ever gave their exceptions a message or a trace.

**Cause.** Where a fault is frequent, C2 throws an exception that the VM keeps, and entries could name those.

**Fix.** A hook has a seeder's C2 leave each such fault to the interpreter, as under `-XX:-OmitStackTraceInFastThrow`. The kept exceptions have no names any
more, so code that holds one is refused.

**Cost.** Each such fault in shared code deoptimizes its frame, for as long as the code stays. [Measured with the other fixes to the
claims](../stricter-claims.md).

**Test.** `faults/claims/first-exception-has-no-message`. `UnclaimedIT` expected five kinds of exception to lack a trace in cached code, and now expects each to have
one.
