# A test raced with the local C2

**Found by** `EdgesIT`, in one of eight runs on a loaded machine.

**Showed as.** `Edges.spin got no code`: it ran code that C2 had compiled before an entry fitted.

**Cause.** The test called that method 150 times while the pack was on its way. That is too few for C1, but not with 1,200 laps of a loop in each call. An instance leaves the local C2's code in place, as it should.

**Fix.** The test makes 20 calls, so the method stays with the interpreter until its entry comes.

**Cost.** None.

**Test.** `EdgesIT`, with the same checks.
