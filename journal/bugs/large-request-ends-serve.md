# Large requests ended `serve`

**Found by** a model tester.

**Showed as.** A service held 100 MB in a heap of 128. Thirty requests of 1 MB each made `serve` exit with 1.

**Cause.** Bodies took the heap that is kept for the runtime, and nothing caught the error.

**Fix.** A request of over 4 KiB must leave that part free, as the guest must. If it does not, or its own allocation fails, it gets 503.

**Cost.** Each such refusal takes a full collection.

**Test.** `faults/small/large-request-ends-serve`.
