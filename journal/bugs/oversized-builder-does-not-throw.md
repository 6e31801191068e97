# An oversized builder did not throw

**Found by** a model tester.

**Showed as.** A chain on `new StringBuilder(Integer.MAX_VALUE)` returned a text.

**Cause.** A joined chain never allocates the builder's capacity.

**Fix.** A seeder's C2 does not recognize the constructor with a capacity, and leaves that chain as it is written.

**Cost.** Such chains allocate their builder. It was not timed.

**Test.** `faults/claims/oversized-builder-does-not-throw`.
