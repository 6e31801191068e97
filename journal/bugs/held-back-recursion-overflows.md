# A hot recursion overflowed while an instance kept it from C2

**Found by** a model reviewer, as [a lead about the respite](../reviews/a-faster-seeding.md). Another showed it with an entry that waits for a claim.

**Showed as.** A `StackOverflowError` at 4,000 levels after 66,000 calls, where plain `java` had C2's code and gave the sum.

**Cause.** The brake, a respite and a stopgap each keep a method in C1's code for up to a million calls, and C1's frames can be a hundred times as large. `Descents` guarded only methods that had had shared code.

**Fix.** It guards any recursion that has had the calls for C2, whatever has held it back. Deep in its stack, the thread first waits for code that profiles, and at the next report for C2's. Without a profile C2 would keep the branch that never runs, and the large frame with it.

**Not built.** To give no stopgap to a recursion would need its cycle, which nothing knows while its calls are shallow.

**Cost.** One comparison in each report of C1's code. A thread that is so deep waits for two compiles, and `ProfileMaturityPercentage` is 0 from then on, as after a hand-over.

**Test.** `faults/stack/held-back-recursion-overflows`. Without the fix it failed on three idle cores, and passed on starved ones, where the stopgap had ended before the descent.
