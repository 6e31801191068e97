# A damaged AOT cache crashed the service

**Found by** a model tester, at e0f0cbc.

**Showed as.** `SIGSEGV` at every start, with a stretch of zeros in the cache.

**Cause.** Only its last bytes were summed.

**Fix.** The whole file is.

**Cost.** Each start reads it once.

**Test.** `faults/aot/damaged-aot-cache-crashes-the-service`.
